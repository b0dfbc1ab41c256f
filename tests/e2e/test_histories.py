"""Two histories meet, on real processes, and the operator chooses one with `go-on --abandon-mesh`."""

import pytest
from live_mesh import PATIENCE_S, eventually


def history_of(node):
    return node.status()["history"]["name"]


def go_on_alone(node, cli):
    others = sorted(set(node.status()["voters"]) - {node.id})
    node.await_pause_for(others)
    return cli("go-on", "--data", node.data, "--view", node.status()["view"], "--gone", ",".join(map(str, others)),
               "--timeout", PATIENCE_S).stdout


@pytest.fixture
def met(mesh, cli):
    """The truck has gone on alone and logged a command, the mesh has logged another, and the truck has halted."""
    base, truck = mesh.consoles
    rest = [base, *mesh.relays]
    base.send("shared")
    for node in mesh.nodes:
        node.log(1)
    mesh.swap(rest, [])
    truck.send("at the truck", wait="queued")
    words = go_on_alone(truck, cli)
    assert "1 of 7 units answer" in words and "will halt if they meet the rest still working" in words
    assert truck.texts(2) == ["shared", "at the truck"]
    mesh.swap([truck], rest)
    base.send("in the mesh")
    truck.start()
    eventually(lambda: truck.status()["halted"])
    return mesh


def test_a_truck_that_went_on_alone_halts_and_says_how_to_choose(met, cli):
    base, truck = met.consoles
    assert truck.submit("refused").refusal[1] == "halted"
    assert truck.status()["history"]["halted_by"] == "0000"
    assert "lacks this unit's entries 2 to 2" in cli("status", "--data", truck.data, code=1).stdout
    assert "add --abandon-mesh 0000" in cli("go-on", "--data", truck.data, code=2).stderr
    assert "halted for history 0000" in cli("go-on", "--data", truck.data, "--abandon-mesh", "beef", code=2).stderr
    base.send("still running")
    for node in base, *met.relays:
        assert node.texts(3) == ["shared", "in the mesh", "still running"]
        assert (history_of(node), node.status()["halted"]) == ("0000", False)


def test_the_working_side_raises_an_alarm_and_abandons_nothing(met, cli):
    """Its far voters could resume before a new history had reached them."""
    base, truck = met.consoles
    eventually(lambda: any(f"halted in history {history_of(truck)}" in alarm for alarm in base.status()["alarms"]))
    assert "has not halted" in cli("go-on", "--data", base.data, "--abandon-mesh", history_of(truck), code=2).stderr
    assert base.status()["go_on_serial"] == 0


def test_a_paused_node_beside_a_working_history_goes_on_only_by_abandoning_it(mesh, cli):
    base, truck = mesh.consoles
    base.send("shared")
    for node in mesh.nodes:
        node.log(1)
    truck.kill()
    base.send("the truck lacks this", wait="delivered")
    mesh.swap([base, *mesh.relays], [truck])
    go_on_alone(truck, cli)
    base.start()
    theirs = history_of(truck)
    eventually(lambda: base.status()["history"]["working"] == theirs)
    gone = ",".join(str(relay.id) for relay in mesh.relays if relay.id in base.status()["voters"])
    for choice in [], ["--view", base.status()["view"], "--gone", gone]:
        assert f"add --abandon-mesh {theirs}" in cli("go-on", "--data", base.data, *choice, code=2).stderr
    assert base.status()["go_on_serial"] == 0
    advice = cli("go-on", "--data", base.data, "--gone", gone, "--abandon-mesh", theirs, code=1).stdout
    assert f"This halts history {theirs}" in advice


def test_a_gate_that_went_on_alone_comes_back_by_itself_and_confirms(mesh, cli):
    base, gate = mesh.consoles[0], mesh.relays[-1]
    base.send("shared")
    for node in mesh.nodes:
        node.log(1)
    mesh.swap(mesh.nodes[:-1], [])
    go_on_alone(gate, cli)
    mesh.swap([], mesh.nodes[:-1])
    eventually(lambda: history_of(gate) == "0000" and gate.status()["caught_up"])
    sent = base.send("close", targets=gate.id, wait="delivered")
    gate.call("POST", f"/v1/log/{sent['cursor']}/done")
    assert eventually(lambda: (found := base.command(sent)["receipts"][0]["state"]) != "delivered" and found) == "done"
    assert gate.texts(2) == ["shared", "close"]


def test_abandoning_the_mesh_at_the_truck_halts_those_that_delivered_more_until_they_are_emptied(met, cli):
    base, truck = met.consoles
    answer = cli("go-on", "--data", truck.data, "--abandon-mesh", "0000", "--json")
    for node in base, *met.relays:
        eventually(lambda: node.status()["history"]["halted_by"] == answer["history"])
    assert base.submit("refused").refusal[1] == "halted"
    for node in base, *met.relays:
        node.kill()
        node.data = node.data.with_name(f"emptied-{node.id}")
        node.start()
    base.send("together")
    for node in met.nodes:
        assert node.texts(3) == ["shared", "at the truck", "together"]


def test_a_relay_goes_on_for_most_of_the_field_with_every_accepted_command_and_lost_voters_follow(make_mesh, cli):
    mesh = make_mesh(consoles=2, relays=12)
    mesh.start()
    base = mesh.consoles[0]
    voters = base.status()["voters"]
    lost = [relay for relay in mesh.relays if relay.id in voters][:5]
    asked = next(relay for relay in mesh.relays if relay.id not in voters)
    sent = [console.send(f"{console.id}-{count}", wait="queued") for count in range(20) for console in mesh.consoles]
    eventually(lambda: base.command(sent[2])["index"])
    for node in lost:
        node.kill()
    ids = sorted(node.id for node in lost)
    base.send("in the pause", wait="queued")
    eventually(lambda: sorted(cli("go-on", "--data", asked.data, "--json", code=1)["gone"]) == ids
               if asked.status()["pause"] else False)
    answer = cli("go-on", "--data", asked.data, "--view", asked.status()["view"], "--gone", ",".join(map(str, ids)),
                 "--json")
    assert (answer["answered"], answer["units"]) == (9, 14) and len(answer["voters"]) >= 3
    expected = sorted([command["text"] for command in sent] + ["in the pause"])
    assert sorted(asked.texts(len(expected))) == expected
    for node in lost:
        node.start()
    for node in mesh.nodes:
        eventually(lambda: history_of(node) == answer["history"] or node.status()["halted"])
        assert node.status()["halted"] or node.texts(len(expected)) == asked.texts(len(expected))
    assert not any(node.status()["halted"] for node in mesh.nodes if node not in lost)


def test_nobody_abandons_a_history_that_the_node_has_not_met(mesh, cli):
    base = mesh.consoles[0]
    assert "has not halted" in cli("go-on", "--data", base.data, "--abandon-mesh", "0000", code=2).stderr
    assert base.status()["go_on_serial"] == 0


def test_going_on_with_an_old_register_keeps_the_meshs_orders_and_key(mesh, cli):
    base, revoked = mesh.consoles[0], mesh.relays[-1]
    register = mesh.folder / "bundles/mesh.json"
    backup = register.read_bytes()
    cli("revoke", revoked.id, "--data", base.data)
    register.write_bytes(backup)
    mesh.swap(mesh.nodes[1:], [])
    base.send("waits", wait="queued")
    go_on_alone(base, cli)
    assert (base.status()["orders"]["count"], base.status()["orders"]["key"]) == (1, 1)
    assert cli("revoke", "--data", base.data, "--json")["revoked"] == [revoked.id]
