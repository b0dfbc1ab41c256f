"""An "open" with a start time needs evidence that the mesh has not called it off."""

import json
import signal

from live_mesh import LiveMesh, eventually

OPEN_LATER = json.dumps({"action": "open", "start_s": 20})


def start_closed_gate(mesh: LiveMesh, late_s: int):
    gate = mesh.relays[0]
    mesh.send_until_live_at(gate)
    act = mesh.spawn("act", "gate", "--actions", "open,close", "--safe", "close", "--late", late_s, "--data", gate.data,
                     "--", "sh", "-c", 'echo "$0" >> moves')
    mesh.consoles[0].send(b"close", targets=gate.id, wait="confirmed")
    return gate, act


def test_a_timed_move_runs_in_an_idle_mesh(mesh: LiveMesh) -> None:
    gate, _ = start_closed_gate(mesh, late_s=600)
    mesh.consoles[0].send(OPEN_LATER, targets=gate.id, wait="confirmed")
    assert (mesh.folder / "moves").read_text().split() == ["close", "open"]


def test_a_timed_move_does_not_run_at_a_gate_that_has_just_been_cut_off(mesh: LiveMesh) -> None:
    gate, act = start_closed_gate(mesh, late_s=30)
    act.send_signal(signal.SIGSTOP)  # so that on a slow machine, too, the cut comes before it asks
    sent = mesh.consoles[0].send(OPEN_LATER, targets=gate.id, wait="delivered")

    def since_stamp_s() -> float:
        return gate.call("GET", "/v1/log", stale="true", limit=1, **{"from": sent["index"]}).json["since_stamp_s"]

    gate.log(1, start=sent["index"])
    eventually(lambda: since_stamp_s() > 10)
    for node in mesh.nodes:
        if node is not gate:
            node.kill()
    act.send_signal(signal.SIGCONT)
    eventually(lambda: "open" in (mesh.folder / "moves").read_text() or since_stamp_s() > 60)
    assert (mesh.folder / "moves").read_text().split() == ["close"]
