"""`emberline bridge` at a broker that delivers other topics than it was given."""

import contextlib

from broker import Broker
from live_bridge import arguments


def test_a_broker_that_changes_topics_is_refused(lone_console, tmp_path, cli):
    """Mosquitto 2.0.11, which Debian 12 has, leaves a listener's mount_point on the topics that it delivers."""
    with contextlib.closing(Broker(tmp_path)) as broker:
        broker.start("allow_anonymous true\nmount_point incident/")
        for options in (["--commands"], []):  # the second finds a retained cursor
            bridge = lone_console.mesh.spawn(*arguments(lone_console, broker, *options))
            assert bridge.wait(timeout=60) == 2
        assert "incident/emberline/1/cursor" in cli(*arguments(lone_console, broker), code=2).stderr
