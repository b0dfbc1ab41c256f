"""Whose receipts count, and what they bring."""

import shutil

from live_mesh import LiveMesh, LiveNode, eventually
from test_names import report
from test_nodes import rows_at
from test_proofs import edit_document


def receipt_after_done(console: LiveNode, gate: LiveNode, **options) -> str:
    sent = console.send(b"close", targets=gate.id, wait="delivered")
    report(gate, sent["index"], "done", **options)

    def outcome() -> str | None:
        [receipt] = console.call("GET", f"/v1/commands/{sent['ticket']}").json["receipts"]
        return receipt["state"] if receipt["state"] != "delivered" else None
    return eventually(outcome)


def second_unit(mesh: LiveMesh, first: LiveNode) -> LiveNode:
    unit = LiveNode(mesh, first.id)
    unit.data = mesh.folder / "second-data"
    return unit


def test_a_stolen_relay_cannot_give_the_receipt_of_a_gate_that_is_off(mesh: LiveMesh) -> None:
    console, gate, stolen = mesh.consoles[0], mesh.relays[0], mesh.relays[-1]
    gate.stop()
    stolen.stop()
    shutil.rmtree(stolen.data)
    edit_document(stolen.bundle / "node.json", lambda bundle: bundle.update(node=gate.id))
    stolen.start()
    close = console.send(b"close", targets=gate.id)
    assert stolen.log(1)[0]["targets"] == [gate.id]
    for _ in range(3):  # one request of 180 s would race with the client's patience
        answer = console.call("GET", f"/v1/commands/{close['ticket']}", wait="delivered", timeout_s=60)
        assert (answer.status, answer.json["receipts"][0]["state"]) == (504, "unknown")


def test_of_receipts_that_differ_across_a_swap_the_first_outcome_stands(mesh: LiveMesh, cli) -> None:
    console, old = mesh.consoles[0], mesh.relays[0]
    sent = [console.send(text, targets=old.id, wait="delivered") for text in (b"open", b"close", b"lock")]

    def states() -> list[str]:
        return [console.command(one)["receipts"][0]["state"] for one in sent]

    for one, outcome in zip(sent, ["failed", "done"]):
        report(old, one["index"], outcome)
    eventually(lambda: states() == ["failed", "done", "delivered"])
    old.stop()
    cli("provision", "nodes.csv", "--replace", old.id)
    new = second_unit(mesh, old)
    try:
        new.start()
        console.send(b"are you on", targets=new.id, wait="delivered")
        for one, outcome in zip(sent, ["done", "failed", "done"]):
            report(new, one["index"], outcome)
        eventually(lambda: states()[2] == "done")
        assert receipt_after_done(console, new) == "done"
        assert states() == ["failed", "done", "done"] and not console.status()["disputed"]
    finally:
        new.kill()


def test_a_replaced_unit_does_not_confirm_for_its_replacement(mesh: LiveMesh, cli) -> None:
    console, old = mesh.consoles[0], mesh.relays[0]
    assert receipt_after_done(console, old) == "done"
    old.stop()
    old.bundle = shutil.copytree(old.bundle, mesh.folder / "old-bundle")
    cli("provision", "nodes.csv", "--replace", old.id)
    new = second_unit(mesh, old)
    try:
        new.start()
        assert receipt_after_done(console, new) == "done"
    finally:
        new.kill()
    old.start()
    close = console.send(b"close", targets=old.id)
    old.log(close["index"])
    old.call("POST", f"/v1/log/{close['index']}/done")
    answer = console.call("GET", f"/v1/commands/{close['ticket']}", wait="delivered", timeout_s=25)
    assert [receipt["state"] for receipt in answer.json["receipts"]] == ["unknown"]


def test_a_bundle_that_is_installed_twice_is_disputed_until_the_unit_is_replaced(mesh: LiveMesh, cli) -> None:
    console, gate = mesh.consoles[0], mesh.relays[0]
    assert receipt_after_done(console, gate) == "done"
    gate.stop()
    shutil.rmtree(gate.data)
    gate.start()
    assert receipt_after_done(console, gate) == "done", "an emptied unit is the same installation"

    gate.stop()
    shutil.rmtree(gate.data)
    source, gate.bundle = gate.bundle, mesh.folder / "second-bundle"
    cli("install", source, "--to", gate.bundle)
    gate.start()
    assert receipt_after_done(console, gate) == "disputed"
    eventually(lambda: mesh.consoles[1].status()["disputed"] == [gate.id])

    gate.stop()
    shutil.rmtree(gate.data)
    cli("provision", "nodes.csv", "--replace", gate.id)
    cli("install", source, "--to", gate.bundle)
    gate.start()
    eventually(lambda: not console.status()["disputed"])
    assert receipt_after_done(console, gate) == "done"


def test_the_state_is_as_new_as_the_receipt_though_the_unit_dies(mesh: LiveMesh) -> None:
    console, gate = mesh.consoles[0], mesh.relays[0]
    assert gate.call("POST", "/v1/state", battery=80, state="open").status == 200
    assert rows_at(console, wait="true")[gate.id]["state"] == "open"
    assert receipt_after_done(console, gate, state="closed") == "done"
    gate.kill()
    row = rows_at(console)[gate.id]
    assert (row["state"], row["battery"], row["last_command"]["receipt_proven"]) == ("closed", 80, True)
    assert row["state_age_s"] < row["battery_age_s"]
