"""The README's known issues of the register, successors and the bridge. Each test is expected to fail."""

import contextlib
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from broker import Broker
from live_bridge import ANSWERS, COMMANDS, await_answer, end, start_bridge
from live_mesh import LiveMesh, LiveNode, eventually
from test_open_bugs import open_bug, setting_the_scene
from test_proofs import edit_document
from test_register import Cli, read, voided

STATUS = "emberline/1/status"


@pytest.fixture
def broker(tmp_path: Path) -> Iterator[Broker]:
    with contextlib.closing(Broker(tmp_path)) as made:
        made.start("allow_anonymous true\nmax_queued_messages 10")
        yield made


def provision(cli: Cli, folder: Path, *rows: str, rename: bool = False) -> None:
    (folder / "roster.csv").write_text("\n".join(["id,role,zone", *rows]))
    cli("provision", "roster.csv", *["--rename"] * rename)


def restore_alone(register: Path, backup: str) -> None:
    """Newer bundles beside it would show that it is old."""
    shutil.rmtree(register.parent)
    register.parent.mkdir()
    register.write_text(backup)


@open_bug("revisions of the roster follow the provisioning machine's clock")
def test_two_rosters_never_share_a_revision_though_the_clock_is_behind(cli: Cli, tmp_path: Path) -> None:
    register = tmp_path / "bundles/mesh.json"
    revisions = []
    with setting_the_scene():
        provision(cli, tmp_path, "1,console,", "2,relay,south")
        ahead = 4 * 10**9  # as if the clock had since gone back
        edit_document(register, lambda document: document["names"].update(revision=ahead))
        backup = register.read_text()
        for zone in ("north", "east"):
            restore_alone(register, backup)
            provision(cli, tmp_path, "1,console,", f"2,relay,{zone}", rename=True)
            revisions.append(read(register)["names"]["revision"])
        assert min(revisions) > ahead
    assert revisions[0] != revisions[1]


@open_bug("orders count in sequence")
def test_an_unused_spare_shuts_no_console_out_when_another_is_replaced(make_mesh: Callable[..., LiveMesh],
                                                                       cli: Cli) -> None:
    mesh = make_mesh(consoles=3, relays=6)
    witness, in_use, replaced = mesh.consoles
    with setting_the_scene():
        mesh.start()
        replaced.stop()
        shutil.rmtree(replaced.data)
        for console in (in_use, replaced):
            cli("provision", "nodes.csv", "--replace", console.id)
        replaced.start()
        eventually(lambda: [replaced.id] in voided(witness))
        orders = voided(witness)
    assert [in_use.id] not in orders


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


@open_bug("the bridge asks nothing of its node while no command comes")
def test_the_bridge_is_not_online_beside_a_frozen_node(lone_console: LiveNode, broker: Broker) -> None:
    with setting_the_scene():
        client = broker.client()
        start_bridge(lone_console, broker, "--commands")
        eventually(lambda: "online" in client.texts(STATUS))
        lone_console.process.send_signal(signal.SIGSTOP)
    time.sleep(15)
    assert client.texts(STATUS)[-1] == "offline"
