"""A replaced or retired unit keeps the mesh's key until `revoke`, which must not stop the order."""

import json

from live_mesh import eventually
from test_receipts import second_unit
from test_roster_changes import field  # noqa: F401


def readers_alarm(node):
    return next((alarm for alarm in node.status()["alarms"] if "still have the mesh's key" in alarm), "")


def install(node, cli):
    """Leaves the mesh's folder free for that id's next bundle."""
    source, node.bundle = node.bundle, node.mesh.folder / f"unit-{node.id}/bundle"
    node.bundle.parent.mkdir()
    node.data = node.bundle.parent / "data"
    cli("install", source, "--to", node.bundle)


def swap(site, node):
    site.provision("--replace", node.id)
    site.switch_on(node)
    site.await_enrolment(node)


def test_every_console_names_them_until_the_key_has_changed(field):  # noqa: F811
    field.rows[8] = "gate,,"
    field.provision()
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    assert not readers_alarm(field.base)
    field.gate.kill()
    swap(field, field.gate)
    field.change("--retire", field.siren.id)
    field.truck.kill()
    field.truck.start()
    for console in field.base, field.truck:
        eventually(lambda: "nodes 4, 6 still" in readers_alarm(console))
    assert not readers_alarm(field.relay)
    field.revoke()
    assert not readers_alarm(field.base)
    eventually(lambda: not readers_alarm(field.truck))


def test_a_unit_that_was_revoked_before_its_swap_raises_no_alarm(field):  # noqa: F811
    field.gate.kill()
    field.revoke(field.gate.id)
    swap(field, field.gate)
    assert not readers_alarm(field.base)


def test_revoke_waits_for_replacements_that_are_off_and_whose_seats_are_needed(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=2)
    console = mesh.consoles[0]
    for old in mesh.relays:
        install(old, cli)
    mesh.start()
    cli("provision", "nodes.csv", "--replace", "2,3")
    for old in mesh.relays:  # as if each new unit had been on just long enough to enrol
        enrolment = json.loads((mesh.folder / f"bundles/{old.id}/node.json").read_text())["orders"]["open"][-1]
        assert console.call("POST", "/v1/orders", bytes.fromhex(enrolment)).status == 200
    eventually(lambda: len(console.call("GET", "/v1/orders").json["enrolments"]) == 2)
    assert "replacements of 2, 3 do not answer" in cli("revoke", "--data", console.data, code=4).stdout
    assert console.status()["orders"]["key"] == 0
    console.send("still running")

    for old in mesh.relays:
        new = second_unit(mesh, old)
        new.data = mesh.folder / f"new-{old.id}"
        new.start()
        eventually(lambda: new.status()["voter"])
    cli("revoke", "--data", console.data)
    assert console.status()["orders"]["key"] > 0
    console.send("under the new key")


def test_a_mesh_of_two_is_told_to_go_on_and_keeps_its_key_until_then(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=1)
    console, old = mesh.nodes
    install(old, cli)
    mesh.start()
    assert "emberline go-on" in cli("provision", "nodes.csv", "--replace", old.id).stdout
    new = second_unit(mesh, old)
    new.start()
    eventually(lambda: new.status()["caught_up"] and new.status()["orders"]["standing"] == "holder")
    assert "emberline go-on" in cli("revoke", "--data", console.data, "--timeout", 40, code=4).stdout
    console.send("still running")
    old.kill()
    console.send("stuck", wait="queued")
    eventually(lambda: console.status()["voters_missing"] and (console.status()["pause"] or {}).get("for_s", 0) > 5)
    assert "emberline go-on" in cli("status", "--data", console.data, code=1).stdout


def test_updating_a_register_says_what_it_cannot_learn(lone_console, cli):
    assert "LACKS any unit" in cli("revoke", "--update-register", "--data", lone_console.data).stdout
