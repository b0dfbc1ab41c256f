"""The README's known issues of successors and the bridge. Each test is expected to fail."""

import contextlib
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from broker import Broker
from live_bridge import ANSWERS, COMMANDS, await_answer, end, start_bridge
from live_mesh import LiveMesh, LiveNode, eventually
from test_open_bugs import open_bug, setting_the_scene
from test_register import Cli

STATUS = "emberline/1/status"


@pytest.fixture
def broker(tmp_path: Path) -> Iterator[Broker]:
    with contextlib.closing(Broker(tmp_path)) as made:
        made.start()
        yield made


@open_bug("a node knows nothing of entries that it never heard of")
def test_a_successor_loses_no_accepted_command(mesh: LiveMesh, cli: Cli) -> None:
    console, relay = mesh.consoles[0], mesh.relays[0]
    with setting_the_scene():
        relay.log(1, console.send(b"heard", wait="delivered")["index"])
        old_mesh = relay.status()["mesh"]
        relay.stop()
        console.send(b"never heard")
        successor = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
                        "--abandon-mesh", old_mesh, "--json")
    assert successor["entries"] == 2


@open_bug("the broker drops what exceeds its queue, and tells nobody")
def test_every_command_that_the_broker_took_is_answered(lone_console: LiveNode, broker: Broker) -> None:
    keys = [f"command {number}" for number in range(15)]
    with setting_the_scene():
        broker.end()
        broker.start("allow_anonymous true\nmax_queued_messages 10")
        client = broker.client()
        bridge = start_bridge(lone_console, broker, "--commands")
        eventually(lambda: "online" in client.texts(STATUS))
        end(bridge)
        eventually(lambda: "offline" in client.texts(STATUS))
        for key in keys:
            client.publish(COMMANDS, {"retry_key": key, "text": key, "expiry_s": "never"})
        start_bridge(lone_console, broker, "--commands")
        await_answer(client, keys[0])
    time.sleep(5)  # those that were dropped give nothing to wait for
    assert {answer.get("retry_key") for answer in client.documents(ANSWERS)} >= set(keys)


@open_bug("an entry's proof is checked with the entry before it, which may be of the same pack")
def test_a_reader_goes_on_from_an_entry_that_no_node_can_refill(lone_console: LiveNode) -> None:
    with setting_the_scene():
        for text in (b"open", b"close"):
            lone_console.send(text, wait="delivered")
        [cursor] = lone_console.log(1)
        lone_console.send(b"later", wait="delivered")
        lone_console.stop()
        with contextlib.closing(sqlite3.connect(lone_console.data / "node.db")) as database, database:
            database.execute("DELETE FROM entries WHERE rowid = 1")
        lone_console.start()
    assert lone_console.call("GET", "/v1/log", stale="true", after_hash=cursor["hash"], **{"from": 2}).status == 200
