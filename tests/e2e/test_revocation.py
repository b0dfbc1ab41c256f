"""Taking units out of a running mesh, putting others in, and ordering it to go on."""

import json
import shutil
import threading
from unittest.mock import ANY

import pytest
from live_mesh import PATIENCE_S, eventually
from test_gate import Gate


@pytest.fixture
def order(cli):
    """Runs `revoke` or `go-on` through a node."""
    def run(command, node, *arguments, code=0, timeout=PATIENCE_S):
        return cli(command, *arguments, "--data", node.data, "--timeout", timeout, code=code)

    return run


def key_of(node):
    return node.status()["orders"]["key"]


def follow_key(nodes, number):
    eventually(lambda: all(key_of(node) == number for node in nodes))


def whole_log(node, source):
    return node.log(source.send(b"last", wait="delivered")["index"])


def start_afresh(node):
    shutil.rmtree(node.data, ignore_errors=True)
    node.start()


def test_revoke_lists_what_the_revoked_console_has_left_in_force(mesh, order):
    (base, stolen), gates = mesh.consoles, mesh.relays[:3]
    stolen.send("open", targets=gates[0].id, topic="gate")
    stolen.send("open", targets=gates[1].id, topic="gate")
    stolen.send("open *=3000", targets=gates[2].id, topic="gate")
    base.log(3)
    mesh.outlast(2)
    base.send("close", targets=gates[1].id, topic="gate")
    left = order("revoke", base, stolen.id, "--json")["left_in_force"]["positions"]
    assert [(one["targets"], one["timed"]) for one in left] == [([gates[0].id], False), ([gates[2].id], True)]


def test_a_revoked_console_neither_commands_nor_reads_and_no_accepted_command_is_lost(make_mesh, order, repository):
    mesh = make_mesh(consoles=3, relays=6)
    mesh.start()
    (base, busy, stolen), away = mesh.consoles, mesh.relays[-1]
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    mesh.send_until_live_at(gate.node)
    gate.start("--open-within", 3600)
    accepted = [stolen.send(b"close", targets=gate.node.id, wait="confirmed")["text"]]
    away.stop()

    done = threading.Event()

    def keep_sending():
        while not done.is_set():
            accepted.append(busy.send(f"load {len(accepted)}")["text"])

    load = threading.Thread(target=keep_sending)
    load.start()
    try:
        answer = order("revoke", base, stolen.id, "--json")
        sent = len(accepted)
        eventually(lambda: len(accepted) > sent + 3)
    finally:
        done.set()
        load.join()
    assert [one["text"] for one in answer.pop("left_in_force")["positions"]] == ["close"]
    assert answer == {"done": True, "revoked": [stolen.id], "orders": 1, "orders_in_force": 1, "key": 1}
    assert stolen.submit(b"open", targets=gate.node.id).refusal == (409, "revoked")
    assert stolen.id not in base.status()["sources"] + base.status()["voters"]

    # With its disk emptied it no longer knows that it is revoked, and tries its best.
    stolen.stop()
    start_afresh(stolen)
    attempt = stolen.send(b"open", targets=gate.node.id, wait="queued")
    away.start()
    log = whole_log(away, base)
    assert [entry["text"] for entry in log if entry["text"] in accepted and entry["authenticated"]] == accepted
    assert {entry["verdict"] for entry in log} == {"applies", "order"}
    eventually(lambda: any("use a later key" in alarm for alarm in stolen.status()["alarms"]))
    assert (stolen.status()["delivered"], key_of(stolen), stolen.command(attempt)["state"]) == (0, 0, "queued")
    assert gate.moves() == ["close"]


def test_replacing_a_console_ends_its_commands_and_the_next_key_its_reading(mesh, order, cli):
    base, unit = mesh.consoles
    unit.stop()
    stolen, fresh = shutil.copytree(unit.bundle, mesh.folder / "stolen"), unit.bundle
    assert "can still read along" in cli("provision", "nodes.csv", "--replace", unit.id).stdout
    assert "STILL IN" in order("revoke", base, code=1).stdout
    start_afresh(unit)
    index = unit.send(b"close", wait="delivered")["index"]
    assert base.log(1, index)[0]["authenticated"]

    def switch_to(bundle):
        unit.stop()
        unit.bundle = bundle
        start_afresh(unit)

    switch_to(stolen)
    assert unit.submit(b"open", timeout_s=5).status != 200
    assert all(entry["verdict"] == "forged" for entry in whole_log(base, base) if entry["text"] == "open")
    switch_to(fresh)
    assert "STILL IN" not in order("revoke", base, "--update-register").stdout
    order("revoke", base)
    follow_key(mesh.nodes, 1)
    switch_to(stolen)
    eventually(lambda: any("use a later key" in alarm for alarm in unit.status()["alarms"]))
    assert unit.status()["delivered"] == 0


def test_a_console_that_is_added_after_a_revocation_commands_at_once(make_mesh, order, cli):
    mesh = make_mesh(consoles=2, relays=4)
    base, late = mesh.consoles
    rows = (mesh.folder / "nodes.csv").read_text().splitlines(keepends=True)
    (mesh.folder / "first.csv").write_text("".join(rows[:2] + rows[3:]))
    shutil.rmtree(mesh.folder / "bundles")
    cli("provision", "first.csv")
    for node in [base, *mesh.relays]:
        node.start()
    order("revoke", base, mesh.relays[-1].id)
    assert cli("provision", "nodes.csv", "--json")["added"] == [late.id]
    late.start()
    index = late.send(b"close", targets=mesh.relays[0].id, wait="delivered")["index"]
    assert mesh.relays[0].log(1, index)[0]["authenticated"]
    assert (base.status()["orders"]["count"], key_of(base), base.status()["newest_forged"]) == (1, 1, None)


def test_an_interrupted_revocation_is_finished_at_another_console(mesh, order):
    (first, second), lost = mesh.consoles, mesh.relays[-1]
    for relay in mesh.relays:
        relay.stop()
    assert "not yet in force" in order("revoke", first, lost.id, code=4, timeout=1).stdout
    first.kill()
    for relay in mesh.relays:
        relay.start()
    first.start()
    assert order("revoke", second, lost.id, "--json")["orders"] == 1
    follow_key(mesh.nodes[:-1], 1)
    assert order("revoke", first, "--json")["done"]


def test_an_old_copy_of_the_register_is_refused_until_it_is_brought_up_to_date(mesh, order, cli):
    console, (first, second, *_) = mesh.consoles[0], mesh.relays
    register = mesh.folder / "bundles/mesh.json"
    backup = register.read_text()
    order("revoke", console, first.id)
    current = json.loads(register.read_text())
    register.write_text(backup)
    assert "old copy" in order("revoke", console, second.id, code=2).stderr
    assert order("revoke", console, "--update-register", "--json") == {"orders": 1, "revoked": [first.id]}
    of_the_file = {"birth": ANY, "checksum": ANY}
    assert json.loads(register.read_text()) == current | of_the_file
    assert order("revoke", console, second.id, "--json")["key"] == 2
    assert order("revoke", console, "--new-key", "--json")["key"] == 3
    listed = console.call("GET", "/v1/orders").json["orders"]
    assert [entry["voided"] for entry in listed] == [[first.id], [second.id], []]


def test_a_unit_is_revoked_by_its_name(named_mesh, order, cli):
    console = named_mesh.consoles[0]
    assert "Revoked: 4." in order("revoke", console, "siren-4").stdout
    assert "number 1; 1 order in force" in cli("status", "--data", console.data).stdout


def test_a_wrong_revocation_is_refused_before_anything_is_signed(mesh, order):
    console, relay = mesh.consoles[0], mesh.relays[0]
    register = mesh.folder / "bundles/mesh.json"
    before = register.read_text()
    assert "has no node 99" in order("revoke", console, 99, code=2).stderr
    assert "its own revocation" in order("revoke", console, console.id, code=2).stderr
    assert "is a relay" in order("revoke", relay, 7, code=2).stderr
    assert "has no mesh.json" in order("revoke", console, 7, "--register", "data", code=2).stderr
    assert register.read_text() == before
    for body in (b"", b"revoke 7", b"\xff\x00order\xe7" + bytes(90)):
        assert console.call("POST", "/v1/orders", body).refusal == (409, "order_refused")


def test_a_mesh_that_has_lost_most_of_its_voters_goes_on_by_order(mesh, order):
    console = mesh.consoles[0]
    assert "is not paused" in order("go-on", console, code=2).stderr
    console.send(b"before")
    gone = mesh.relays[1:]
    for relay in gone:
        relay.kill()
    console.send(b"during", wait="queued")
    ids = [relay.id for relay in gone]
    eventually(lambda: sorted((console.status()["pause"] or {}).get("waiting_for", [])) == ids)
    advice = order("go-on", console, "--json", code=1)
    assert (sorted(advice["gone"]), advice["can_fork"]) == (ids, True)
    assert "not a missing voter" in order("go-on", console, "--view", advice["view"], "--gone", 1, code=2).stderr
    answer = order("go-on", console, "--view", advice["view"], "--gone", ",".join(map(str, ids)), "--json")
    assert sorted(answer["voters"]) == [1, 2, 3]
    console.send(b"after")
    assert mesh.relays[0].texts(3) == ["before", "during", "after"]


def test_a_console_that_lags_does_not_call_a_replaced_unit_shut_out(mesh, order):
    base, lagging = mesh.consoles
    lagging.send(b"in touch", wait="delivered")
    for node in (base, *mesh.relays):
        node.stop()
    # The medium holds the nodes' clocks for a moment when one of them leaves.
    eventually(lambda: (age := lagging.status()["evidence_age_s"]) is None or age > 5)
    assert "STILL IN" in order("revoke", lagging, code=4, timeout=1).stderr
    lagging.stop()
    lagging.start()
    assert "STILL IN" in order("revoke", lagging, code=4, timeout=1).stderr


def test_a_new_key_at_a_console_that_lags_leaves_a_replaced_unit_out(make_mesh, cli):
    mesh = make_mesh(consoles=2, relays=7)
    mesh.start()
    base, lagging = mesh.consoles
    unit = mesh.relays[-1]
    lagging.send(b"in touch", wait="delivered")
    lagging.stop()
    unit.stop()
    old = shutil.copytree(unit.bundle, mesh.folder / "old")
    cli("provision", "nodes.csv", "--replace", unit.id)
    start_afresh(unit)
    eventually(lambda: base.call("GET", "/v1/orders").json["enrolments"])
    for node in (base, *mesh.relays):
        node.stop()
    lagging.start()
    revoke = mesh.spawn("revoke", "--new-key", "--data", lagging.data, "--timeout", PATIENCE_S)
    eventually(lambda: json.loads((mesh.folder / "bundles/mesh.json").read_text())["orders"]["signed"])
    for node in (base, *mesh.relays):
        node.start()
    assert revoke.wait() == 0
    assert key_of(lagging) == 2
    unit.stop()
    unit.bundle = old
    start_afresh(unit)
    eventually(lambda: any("use a later key" in alarm for alarm in unit.status()["alarms"]))
