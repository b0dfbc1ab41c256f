"""What happens at the limits that docs/operators/guarantees.md states, and that its remedies work."""

import contextlib
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from broker import Broker
from live_bridge import ANSWERS, COMMANDS, LOG, await_answer, await_log, end, send, start_bridge
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_bridge_faults import Proxy
from test_gate import Gate
from test_register import Cli

STATUS = "emberline/1/status"


@pytest.fixture
def broker(tmp_path: Path) -> Iterator[Broker]:
    with contextlib.closing(Broker(tmp_path)) as made:
        made.start()
        yield made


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


def test_a_card_holds_the_log_in_the_clear_for_its_owner_alone(lone_console: LiveNode) -> None:
    secret = b"the crew leaves by the north gate"
    lone_console.send(secret, wait="delivered")
    lone_console.stop()
    holders = [path for path in lone_console.data.rglob("*") if path.is_file() and secret in path.read_bytes()]
    assert holders and not [path for path in holders if path.stat().st_mode & path.parent.stat().st_mode & 0o044]


def test_a_successor_says_how_many_entries_it_has_inherited(mesh: LiveMesh, cli: Cli) -> None:
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(1, console.send(b"heard", wait="delivered")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send(b"never heard")
    successor = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
                    "--abandon-mesh", old_mesh, "--json")
    assert successor["entries"] == 1


def test_commands_that_a_full_broker_dropped_can_be_published_again(lone_console: LiveNode, broker: Broker) -> None:
    keys = [f"command {number}" for number in range(15)]

    def publish() -> None:
        for key in keys:
            if key not in answered():
                client.publish(COMMANDS, {"retry_key": key, "text": key, "expiry_s": "never"})

    def answered() -> set[str]:
        return {answer["retry_key"] for answer in client.documents(ANSWERS)}

    broker.end()
    broker.start("allow_anonymous true\nmax_queued_messages 10")
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    eventually(lambda: "online" in client.texts(STATUS))
    end(bridge)
    eventually(lambda: "offline" in client.texts(STATUS))
    publish()
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, keys[0])
    time.sleep(5)  # those that were dropped give nothing to wait for
    assert answered() < set(keys)
    publish()
    assert sorted(lone_console.texts(len(keys))) == sorted(keys)


def test_a_gate_that_is_killed_just_after_a_move_repeats_only_that_move(mesh: LiveMesh, repository: Path) -> None:
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    mesh.send_until_live_at(gate.node)
    gate.start(actuator="""echo "$0" >> moves; kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat)""")
    closing = gate.order(b"close", wait="delivered")
    gate.process.wait(PATIENCE_S)
    assert gate.moves() == ["close"]
    gate.start()
    gate.await_confirmation(closing)
    assert gate.moves() == ["close", "close"]


def test_a_bridge_that_is_killed_before_the_brokers_answer_repeats_the_entry_with_its_hash(
        lone_console: LiveNode, broker: Broker) -> None:
    client = broker.client()
    with OneWayProxy((broker.host, broker.port)) as proxy:
        bridge = start_bridge(lone_console, proxy)
        eventually(lambda: client.texts(STATUS) == ["online"])
        proxy.drops_answers = True
        await_log(client, send(lone_console, 1))
        end(bridge)
    start_bridge(lone_console, broker)
    await_log(client, send(lone_console, 1))
    first, again, second = client.documents(LOG)
    assert (first["index"], again["hash"], second["index"]) == (1, first["hash"], 2)
