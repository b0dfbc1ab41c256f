"""The README's known issues of the programs beyond a node. Each test is expected to fail."""

import contextlib
import socket
from pathlib import Path

from broker import Broker
from live_bridge import LOG, await_log, end, send, start_bridge
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_bridge_faults import Proxy
from test_gate import Gate
from test_open_bugs import open_bug, setting_the_scene


class OneWayProxy(Proxy):
    """Once `drops_answers` is set, nothing more comes back."""

    drops_answers = False

    def copy(self, source: socket.socket, sink: socket.socket, *_: object) -> None:
        with contextlib.suppress(OSError):
            is_answer = source.getpeername() == self.target
            while piece := source.recv(65536):
                if not (is_answer and self.drops_answers):
                    sink.sendall(piece)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@open_bug("no program can move a gate and save a cursor in one step")
def test_a_gate_that_is_killed_just_after_a_move_does_not_repeat_it(mesh: LiveMesh, repository: Path) -> None:
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    with setting_the_scene():
        mesh.send_until_live_at(gate.node)
        gate.start(actuator="""echo "$0" >> moves; kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat)""")
        closing = gate.order(b"close", wait="delivered")
        gate.process.wait(PATIENCE_S)
        assert gate.moves() == ["close"]
        gate.start()
        gate.await_confirmation(closing)
    assert gate.moves() == ["close"]


@open_bug("no program can publish an entry and save a cursor in one step")
def test_a_bridge_that_is_killed_before_the_brokers_answer_does_not_repeat_the_entry(
        lone_console: LiveNode, tmp_path: Path) -> None:
    with contextlib.closing(Broker(tmp_path)) as broker:
        with setting_the_scene():
            broker.start()
            client = broker.client()
            with OneWayProxy((broker.host, broker.port)) as proxy:
                bridge = start_bridge(lone_console, proxy)
                eventually(lambda: client.texts("emberline/1/status") == ["online"])
                proxy.drops_answers = True
                await_log(client, send(lone_console, 1))
                end(bridge)
            start_bridge(lone_console, broker)
            await_log(client, send(lone_console, 1))
        assert [entry["index"] for entry in client.documents(LOG)] == [1, 2]
