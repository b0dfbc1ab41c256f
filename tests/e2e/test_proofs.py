"""Who may command: proofs as applications see them, a stolen relay, the read-only token, and older meshes."""

import ctypes
import json
import shutil
import signal
from pathlib import Path

import pytest
from live_mesh import eventually
from test_gate import Gate

RELEASED = Path(__file__).parent / "kept_folders" / "format-1"


def write_first_register(bundle):
    """As release 1.0.0 wrote it beside that bundle, of a lone console."""
    def into_its_register(document):
        del document["node"], document["role"]
        document["nodes"] = {"console": [1], "relay": []}

    edit_document(shutil.copy(bundle / "node.json", bundle.parent / "mesh.json"), into_its_register)


def edit_document(path, edit):
    """The checksum finds accidents, and stops nobody who holds the file."""
    document = json.loads(path.read_text())
    del document["checksum"]
    edit(document)
    text = json.dumps(document, separators=(",", ":"), sort_keys=True).encode()
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    path.write_text(json.dumps({**document, "checksum": f"{xxh3(text, len(text)):016x}"}))


def start(mesh):
    mesh.start()
    return mesh


def findings(node, count, first=1):
    return [(entry["verdict"], entry["authenticated"]) for entry in node.log(count, first)]


def test_each_node_says_what_it_has_checked_and_send_says_what_went_unsigned(mesh, cli):
    console, (target, bystander, *_) = mesh.consoles[0], mesh.relays
    answers = [cli("send", *arguments, "--data", console.data, "--json") for arguments in (
        ["short"], ["x" * 200, "--to", target.id], ["x" * 200], ["x" * 200, "--require-proof"])]
    assert [answer["proof"] for answer in answers] == ["signature", "macs", "none", "signature"]
    assert ["unsigned" in answer["summary"] for answer in answers] == [False, False, True, False]
    proven, unproven = ("applies", True), ("unproven", False)
    assert findings(target, 4) == [proven, proven, unproven, proven]
    assert findings(bystander, 4) == [proven, unproven, unproven, proven]
    assert [node.status()["newest_forged"] for node in mesh.nodes] == [None] * len(mesh.nodes)


def test_a_stopped_nodes_log_is_checked_past_one_batch(lone_console, cli):
    batch = 1024
    for number in range(batch + 50):
        lone_console.send(f"short {number}", wait="delivered" if number % 100 == 73 else "queued")
    lone_console.stop()
    lines = cli("log", "--format", "jsonl", "--bundle", lone_console.bundle, "--data", lone_console.data).stdout
    assert [(entry["text"], entry["authenticated"]) for entry in map(json.loads, lines.splitlines())] == [
        (f"short {number}", True) for number in range(batch + 50)]


def test_every_command_of_a_pack_is_authenticated_and_an_export_keeps_the_proofs(mesh, cli, tmp_path):
    console, relay = mesh.consoles[0], mesh.relays[0]
    mesh.medium.send_signal(signal.SIGSTOP)  # so that they wait together, however slowly they come
    for number in range(40):
        console.send(f"short {number}", wait="queued")
    mesh.medium.send_signal(signal.SIGCONT)
    entries = relay.log(40)
    assert "in_pack" in [entry["proof"] for entry in entries]
    assert all(entry["authenticated"] for entry in entries)
    cli("log", "export", tmp_path / "log.jsonl", "--data", relay.data)
    relay.stop()
    shutil.rmtree(relay.data)
    cli("log", "import", tmp_path / "log.jsonl", "--bundle", relay.bundle, "--data", relay.data)
    relay.start()
    assert findings(relay, 40) == [("applies", True)] * 40


@pytest.mark.parametrize("makes_up_keys", [False, True])
def test_a_relays_own_bundle_cannot_move_the_gate(make_mesh, repository, cli, makes_up_keys):
    mesh = start(make_mesh(consoles=2, relays=5))
    (console, absent), stolen = mesh.consoles, mesh.relays[-1]
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    first = mesh.send_until_live_at(gate.node)["index"] + 1
    absent.stop()
    stolen.stop()
    shutil.rmtree(stolen.data)

    def pose_as_the_absent_console(bundle):
        bundle.update(node=absent.id, role="console")
        if makes_up_keys:
            own = bundle["credentials"]["own"]
            bundle["credentials"].update(signing=own * 2, pairs={str(gate.node.id): own})

    edit_document(stolen.bundle / "node.json", pose_as_the_absent_console)
    stolen.start()

    def forge(text: str) -> None:
        """Its own node may refuse to call it accepted, but it reaches the gate's log."""
        answer = stolen.submit(text, targets=gate.node.id).json
        gate.node.log(1, start=eventually(lambda: stolen.command(answer)["index"]))

    for text in ("open", "open".ljust(200)):
        forge(text)
    eventually(lambda: gate.node.status()["newest_forged"] == first + 1)  # before anything reads its log
    eventually(lambda: console.status()["newest_forged"])
    assert any("is forged" in alarm for alarm in console.status()["alarms"])
    assert findings(gate.node, 2, first) == [("forged", False)] * 2
    assert cli("log", "--data", gate.node.data).stdout.count("(FORGED)") == 2

    # A forgery neither moves the gate, nor hides the true command before it.
    closing = gate.order(b"close")
    forge("open")
    gate.start("--open-within", 3600, "--replay")
    gate.await_confirmation(closing)
    forge("open".ljust(200))
    mesh.send_until_live_at(gate.node)
    assert gate.order(b"close", wait="confirmed").status == 200
    assert gate.moves() == ["close", "close"]
    gate.node.stop()
    assert cli("log", "--bundle", gate.node.bundle, "--data", gate.node.data).stdout.count("(FORGED)") == 4


def test_a_mesh_can_demand_a_proof_of_every_command(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=1)
    shutil.rmtree(mesh.folder / "bundles")
    cli("provision", mesh.folder / "nodes.csv", "--out", mesh.folder / "bundles", "--require-proof")
    assert start(mesh).consoles[0].send("x" * 200)["proof"] == "signature"
    assert findings(mesh.relays[0], 1) == [("applies", True)]


def test_the_read_only_token_reads_everything_and_changes_nothing(mesh):
    console = mesh.consoles[0]
    command = console.send(b"close", targets=console.id, wait="delivered")
    reader = {"Authorization": "Bearer " + (console.bundle / "read-token").read_text().strip()}
    for path in ("/v1/status", "/v1/log", "/v1/commands", f"/v1/commands/{command['ticket']}", "/metrics"):
        assert console.call("GET", path, headers=reader).status == 200
    for path in ("/v1/commands", "/v1/log/1/done", "/v1/sign-off", "/v1/start-at-present"):
        assert console.call("POST", path, b"open", headers=reader).refusal == (403, "read_only")
    assert mesh.relays[0].call("GET", "/v1/status", headers=reader).refusal == (401, "wrong_token")


@pytest.mark.parametrize("is_bundle_kept", [True, False])
def test_one_step_gives_a_released_mesh_its_authority(make_mesh, cli, is_bundle_kept):
    mesh = make_mesh(consoles=1, relays=0)
    [console], bundles = mesh.consoles, mesh.folder / "bundles"
    shutil.rmtree(bundles)
    shutil.copytree(RELEASED / "bundle", console.bundle)
    shutil.copytree(RELEASED / "data", console.data)
    write_first_register(console.bundle)
    token = console.token
    assert "--add-authority" in cli(*console.arguments(), code=2).stderr

    step = ("provision", mesh.folder / "nodes.csv", "--out", bundles, "--add-authority")
    if not is_bundle_kept:
        shutil.rmtree(console.bundle)
    assert cli(*step, "--json")["missing"] == ([] if is_bundle_kept else [1])
    cli("install", console.bundle, "--to", mesh.folder / "installed")
    console.bundle = mesh.folder / "installed"
    console.start()
    console.send(b"after")
    assert findings(console, 4) == [("unproven", False)] * 2 + [("order", False), ("applies", True)]
    assert (console.status()["alarms"], console.status()["orders"]["count"]) == ([], 0)
    assert (console.token == token) == is_bundle_kept
    assert (console.bundle / "read-token").exists()
    assert "already" in cli(*step, code=2).stderr
