"""A mesh that the last release with countermands has used. Every later one must keep its verdicts and positions.

It was made by: /usr/bin/python3 tests/e2e/test_kept_mesh.py PROGRAM, with a program of disk format 5.
Its keys and tokens have only ever served this test.
"""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path

import pytest
from live_mesh import LiveMesh, eventually

KEPT = Path(__file__).parent / "kept_mesh"
LABELS = {1: "base,", 2: "truck,", 3: "gate-3,north", 4: "gate-4,north", 5: "gate-5,north"}
JUDGED = ("index", "hash", "text", "verdict", "repeat_of")
POSITIONS = {3: "close", 4: "open", 5: "close"}


def start_act(gate):
    (gate.mesh.folder / f"moves-{gate.id}").touch()
    return gate.mesh.spawn("act", "gate", "--actions", "open,close", "--safe", "close", "--within", 3600, "--data",
                           gate.data, "--", "sh", "-c", f'echo "$1" >> moves-{gate.id}', "sh")


def moves(gate):
    return (gate.mesh.folder / f"moves-{gate.id}").read_text().split()


def judged(lines):
    return [{name: entry.get(name) for name in JUDGED} for entry in lines]


def exported(node_id):
    return [json.loads(line) for line in (KEPT / f"log-{node_id}.jsonl").read_text().splitlines()]


@pytest.fixture
def used(make_mesh):
    mesh = make_mesh(consoles=2, relays=3, labels=LABELS)
    shutil.rmtree(mesh.folder / "bundles")
    for folder in "bundles", "data":
        shutil.copytree(KEPT / folder, mesh.folder / folder)
    for state in (mesh.folder / "data").glob("*.act/gate.json"):
        text = state.read_text()
        state.write_text(text.replace(json.loads(text)["boot"], "an earlier boot"))
    return mesh


def test_the_kept_mesh_has_each_kind_of_verdict_and_of_countermand():
    log = exported(1)
    assert {entry["verdict"] for entry in log} >= {"applies", "overridden", "repeat", "order"}
    assert {entry.get("repeat_of") is None for entry in log if entry["verdict"] == "repeat"} == {True, False}
    assert any(entry.get("overtaken") for entry in log) and any(entry.get("zone_except") for entry in log)


def test_kept_disks_and_refilled_ones_give_the_verdicts_of_then(used):
    for node in used.consoles[1], used.relays[1]:
        shutil.rmtree(node.data)
    for node in used.nodes:
        node.start()
    for node in used.nodes:
        then = exported(node.id)
        now = node.log(len(then))
        assert judged(now) == judged(then), node.id
        assert not any(entry.get("superseded_at") for entry in now)


def test_rebooted_gates_keep_their_positions_and_obey_the_next_command(used):
    used.start()
    for gate in used.relays:
        start_act(gate)
    eventually(lambda: all(moves(gate) for gate in used.relays))
    assert {gate.id: moves(gate) for gate in used.relays} == {gate: [action] for gate, action in POSITIONS.items()}
    used.send_until_live_at(used.relays[0])
    used.consoles[1].send(b"open", targets="gate-3", wait="confirmed")
    assert moves(used.relays[0]) == ["close", "open"]


def test_the_kept_export_still_matches_its_hashes(used, cli):
    answer = cli("log", "import", KEPT / "log-1.jsonl", "--bundle", "bundles/4", "--data", "spare", "--json")
    assert answer["entries"] == len(exported(1))


def use(mesh):
    base, truck = mesh.consoles

    def key():
        return str(uuid.uuid4())

    def queue(console, text, targets, **query):
        return console.send(text, targets=targets, wait="queued", **{"retry_key": key(), "first_try": "true", **query})

    def settle():
        last = [console.send(b"mark", wait="delivered")["index"] for console in mesh.consoles]
        eventually(lambda: all(node.status()["delivered"] >= max(last) for node in mesh.nodes))

    def cut_off(give):
        for gate in mesh.relays:
            gate.process.send_signal(signal.SIGSTOP)
        for console in mesh.consoles:  # so that they stamp nothing until the gates are back
            console.stop()
            console.start()
        give()
        for gate in mesh.relays:
            gate.process.send_signal(signal.SIGCONT)
        settle()

    mesh.send_until_live_at(mesh.relays[0])
    acts = [start_act(gate) for gate in mesh.relays]
    first = base.send(b"close the gates for the night", targets="zone:north", wait="confirmed")["index"]
    base.send(b"open", targets="gate-3", retry_key=key(), wait="confirmed")
    truck.submit(b"close", targets="gate-3", if_quiet_since=first, wait="delivered")
    truck.send(b"long " * 41, targets=2, retry_key=key(), wait="delivered")

    twice, passed, given_up = key(), key(), key()

    def overtake():
        for console in mesh.consoles:
            queue(console, b"close", "gate-4", retry_key=twice, first_try="false")
        queue(base, b"open", "zone:north", retry_key=passed)
        queue(base, b"open", "gate-3,gate-5")
        queue(base, b"close", "gate-3", urgent="true")

    def expire_an_urgent_command():
        queue(base, b"open", "gate-5", retry_key=given_up)
        assert base.submit(b"close", targets="gate-5", urgent="true", expiry_s=1).json["state"] == "expired"

    def retry_what_is_cancelled_elsewhere():
        late = key()
        queue(base, b"open", "gate-4", retry_key=late)
        queue(base, b"close", "gate-4", urgent="true")
        for number in range(3):
            truck.send(b"filler %d " % number * 15, wait="queued")
        queue(truck, b"open", "gate-4", retry_key=late)

    for plot in overtake, expire_an_urgent_command, retry_what_is_cancelled_elsewhere:
        cut_off(plot)
    truck.submit(b"open", targets="gate-5", retry_key=given_up, wait="delivered")
    base.send(b"open", targets="gate-4", wait="confirmed")
    truck.send(b"close gate now", targets="gate-5", urgent="true", wait="confirmed")
    settle()
    assert {gate.id: moves(gate)[-1] for gate in mesh.relays} == POSITIONS
    for process in acts:
        process.terminate()
        process.wait()


def keep_mesh(program, scratch):
    mesh = LiveMesh(program, scratch, consoles=2, relays=3, labels=LABELS)
    try:
        mesh.start_medium()
        mesh.start()
        use(mesh)
        for node in mesh.nodes:
            node.stop()
        for folder in "bundles", "data":
            shutil.copytree(scratch / folder, KEPT / folder, ignore=shutil.ignore_patterns("last-data-folder"))
        for node in mesh.nodes:
            subprocess.run([program, "log", "export", KEPT / f"log-{node.id}.jsonl", "--bundle", node.bundle, "--data",
                            node.data], check=True)
    finally:
        mesh.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        keep_mesh(Path(sys.argv[1]).resolve(), Path(folder))
