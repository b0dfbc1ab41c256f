"""`new-incident` ends a drill over the air."""

import base64
import csv
import json

import pytest
from live_mesh import eventually, private_address
from test_gate import Gate, moves_once_settled, reboot
from tokens import given_now


def begin(cli, console):
    """Gives the index of the record."""
    after = cli("new-incident", "--data", console.data, "--json", code=1)["after"]
    return cli("new-incident", "--data", console.data, "--after", after, "--json")["incident_began_at"]


def take(console, sector):
    eventually(lambda: console.status()["caught_up"])
    assert console.call("POST", "/v1/sectors", step="take", sector=sector).status == 200


def await_incident(node, index):
    eventually(lambda: node.status()["incident_began_at"] == index)


def shown(cli, *options):
    return [json.loads(line)["text"] for line in cli("log", "--format", "jsonl", *options).stdout.splitlines()]


def inbox_of(node):
    *entries, end = node.call("GET", "/v1/inbox", follow="false", stale="true").lines
    return [entry["text"] for entry in entries], end["incident_began_at"]


@pytest.fixture
def drill(make_mesh):
    mesh = make_mesh(consoles=2, relays=3, labels={3: "gate-3,north", 4: "gate-4,north"})
    mesh.start()
    base = mesh.consoles[0]
    base.send("close", targets="zone:north")
    base.send("open gate-3=3000", targets="gate-3")
    take(base, "sector-3")
    base.send("hello", wait="delivered")
    return mesh


def test_the_preview_lists_what_stands_and_sends_nothing(drill, cli):
    base = drill.consoles[0]
    preview = cli("new-incident", "--data", base.data, "--json", code=1)
    assert [(one["text"], one["targets"], one["timed"]) for one in preview["positions"]] == [
        ("close", [3, 4], False), ("open gate-3=3000", [3], True)]
    assert (preview["sectors"], preview["after"]) == (["sector-3"], 4)
    words = cli("new-incident", "--data", base.data, code=1).stdout
    assert "2 wanted positions, 1 timed command and 1 held sector" in words and "--after 4" in words
    assert base.send("next", wait="delivered")["index"] == 5


def test_no_inbox_has_a_command_of_the_last_incident_even_on_an_emptied_or_restarted_unit(drill, cli):
    base, (restarted, emptied, _) = drill.consoles[0], drill.relays
    restarted.log(4)
    assert inbox_of(restarted) == (["close", "open gate-3=3000"], 0)
    emptied.stop()
    assert begin(cli, base) == 5
    await_incident(restarted, 5)
    restarted.kill()
    restarted.start()
    assert inbox_of(restarted) == ([], 5)
    base.send("close", targets="gate-4")
    emptied.data.rename(drill.folder / "old-card")
    emptied.start()
    emptied.log(6)
    assert inbox_of(emptied) == (["close"], 5)
    assert cli("new-incident", "--data", base.data, "--json", code=1)["positions"][0]["index"] == 6


def test_the_table_of_units_has_no_command_of_the_last_incident_and_none_that_lost_reads_delivered(drill, cli):
    def last_of(name):
        row = base.call("GET", "/v1/nodes", target=name).json
        return row["last_command_known"], row["last_command"] and row["last_command"]["receipt"]

    base, truck = drill.consoles
    await_incident(truck, begin(cli, base))
    assert last_of("gate-3") == (True, None)
    lost = truck.submit("open", targets="gate-4", waited_s=600)
    assert lost.refusal == (409, "overtaken")
    base.log(1, lost.json["index"])
    assert last_of("gate-4") == (True, "cancelled")


def test_a_gate_that_skips_the_record_by_a_start_at_the_present_drops_its_timed_close(mesh, cli, repository):
    base, gate = mesh.consoles[0], Gate(mesh, repository / "examples/gate/gate.py")
    gate.start()
    timed = gate.order("close *=3000").json["index"]
    eventually(lambda: gate.saved.exists() and '"start_s":3000' in gate.saved.read_text())
    gate.node.kill()
    gate.node.data.rename(mesh.folder / "old-card")
    index = begin(cli, base)
    for node in set(mesh.nodes) - {gate.node}:  # so that the record is history, and no longer live traffic
        node.log(1, index)
        node.stop()
        node.start()
    cli("log", "start-at-present", "--give-up-history", gate.node.id, "--bundle", gate.node.bundle, "--data",
        gate.node.data)
    gate.node.start()
    eventually(lambda: f"dropped command {timed}" in [one["text"] for one in base.call("GET", "/v1/events").lines])
    assert gate.node.status()["first_index"] > index and not gate.moves()


@pytest.mark.parametrize("is_off", [True, False])
def test_new_incident_names_a_unit_that_may_still_start_its_timed_command(drill, cli, is_off):
    base, (timed, closed, _) = drill.consoles[0], drill.relays
    timed.log(4)
    closed.kill()
    if is_off:
        timed.kill()
    answer = cli("new-incident", "--data", base.data, "--after", 4, "--json")
    assert answer["timed_units_not_heard"] == [timed.id] * is_off


def test_it_names_that_unit_after_a_call_off_a_rename_and_in_a_repeat(drill, cli):
    base, timed = drill.consoles[0], drill.relays[0]
    timed.log(4)
    timed.kill()
    base.send("gate call-off", targets=timed.id, wait="accepted")
    roster = drill.folder / "nodes.csv"
    roster.write_text(roster.read_text().replace("gate-3", "east-gate"))
    cli("provision", roster, "--rename", "--data", base.data)
    after = cli("new-incident", "--data", base.data, "--json", code=1)["after"]
    for _ in range(2):
        answer = cli("new-incident", "--data", base.data, "--after", after, "--json")
        assert answer["timed_units_not_heard"] == [timed.id]


def test_an_old_line_does_not_pass_for_a_new_incident(drill, cli):
    base = drill.consoles[0]
    index = begin(cli, base)
    base.send("close", targets="gate-3", wait="delivered")
    answer = cli("new-incident", "--data", base.data, "--after", index - 1, "--json", code=1)
    assert not answer["done"] and [one["text"] for one in answer["positions"]] == ["close"]


def test_a_relays_list_has_no_superseded_open(drill, cli):
    base, truck = drill.consoles
    relay = drill.relays[2]
    begin(cli, base)
    late = given_now("open", "zone:north") | {"expiry_s": "never"}
    closing = base.send("close", targets="zone:north", urgent="true", wait="delivered")["index"]
    lost = truck.submit("open", **late)
    assert lost.refusal == (409, "overtaken")
    relay.log(1, lost.json["index"])
    again = cli("successor", "nodes.csv", "--out", "heirs", "--data", relay.data, "--abandon-mesh",
                base.status()["mesh"], "--json")["give_again"]
    assert [one["index"] for one in again["positions"]] == [closing]


def test_the_timeline_shows_no_record_that_began_nothing(drill, cli):
    base = drill.consoles[0]
    index = begin(cli, base)
    record = base64.b64decode(base.log(1, start=index)[0]["payload_base64"])
    assert base.call("POST", "/v1/orders", record).status == 200
    assert base.log(1, start=index + 1)[0]["verdict"] == "order"
    cli("timeline", base.data, "--all", "--out", "review.csv")
    assert (drill.folder / "review.csv").read_text().count("a new incident begins") == 1


def test_a_take_that_waited_at_an_absent_console_holds_nothing(mesh, cli):
    base, truck = mesh.consoles
    base.send("hello", wait="delivered")
    others = [node for node in mesh.nodes if node is not truck]
    mesh.swap(others, [])
    late = truck.send("take sector-3 after 0", subject="sector", wait="queued")
    mesh.swap([truck], others)
    eventually(lambda: (status := base.status())["sources"] == [base.id] and status["pause"] is None)
    begin(cli, base)
    truck.start()
    [entry] = base.log(1, start=eventually(lambda: truck.command(late)["index"]))
    assert entry["verdict"] == "applies" and base.call("GET", "/v1/sectors").body == b""
    take(base, "sector-3")


def test_every_sector_is_free_afterwards(drill, cli):
    base, truck = drill.consoles
    eventually(lambda: truck.status()["caught_up"])
    assert "held by node 1" in cli("sector", "take", "sector-3", "--data", truck.data, code=1).stderr
    await_incident(truck, begin(cli, base))
    assert base.call("GET", "/v1/sectors").body == b""
    take(truck, "sector-3")
    assert "held by node 2" in cli("sector", "take", "sector-3", "--data", base.data, code=1).stderr


def test_the_log_and_tables_begin_with_the_incident_and_a_copy_stays_whole(drill, cli):
    base = drill.consoles[0]
    begin(cli, base)
    assert shown(cli, "--data", base.data) == []
    assert cli("log", "export", "none.csv", "--data", base.data, "--json")["entries"] == 0
    base.send("fire", wait="delivered")
    stopped = ["--bundle", base.bundle, "--data", base.data]
    for name, node in ("running", ["--data", base.data]), ("stopped", stopped):
        if node is stopped:
            base.stop()
        assert shown(cli, *node) == shown(cli, *node, "--tail", 3) == ["fire"]
        assert "add --all" in cli("log", *node).stderr
        assert len(shown(cli, *node, "--all")) == len(shown(cli, *node, "--from", 1)) == 6
        table = cli("log", "export", f"{name}.csv", *node, "--json")
        assert (table["first_index"], table["entries"], table["complete"]) == (6, 1, True)
        with (drill.folder / f"{name}.csv").open(encoding="utf-8-sig") as file:
            assert [row["text"] for row in csv.DictReader(file)] == ["fire"]
        assert cli("log", "export", f"{name}-all.csv", "--all", *node, "--json")["entries"] == 6
        assert cli("log", "export", f"{name}.jsonl", *node, "--json")["entries"] == 6


def test_new_incident_ends_no_command_that_came_after_the_preview_but_lets_a_broadcast_pass(drill, cli):
    base, truck = drill.consoles
    base.log(truck.send("close", targets="gate-3")["index"])
    assert "commands have been given after index 4" in cli("new-incident", "--data", base.data, "--after", 4,
                                                           code=1).stdout
    assert "ends at index 5" in cli("new-incident", "--data", base.data, "--after", 50, code=2).stderr
    base.log(truck.send("weather")["index"])
    assert cli("new-incident", "--data", base.data, "--after", 5, "--json")["incident_began_at"] == 7


def test_running_it_again_or_sending_its_record_again_ends_nothing(drill, cli):
    base = drill.consoles[0]
    index = begin(cli, base)
    assert cli("new-incident", "--data", base.data, "--after", 4, "--json")["incident_began_at"] == index
    base.send("close", targets="gate-3", wait="delivered")
    cli("new-incident", "--data", base.data, "--after", 4, code=1)
    record = base.log(1, start=index)[0]["payload_base64"]
    assert base.call("POST", "/v1/orders", base64.b64decode(record)).status == 200
    assert base.log(1, start=index + 2)[0]["verdict"] == "order"
    assert base.status()["incident_began_at"] == index


def test_new_incident_names_the_consoles_that_are_not_heard(drill, cli):
    base, truck = drill.consoles
    truck.kill()
    eventually(lambda: (status := base.status())["sources"] == [1] and status["pause"] is None)
    assert "Not heard: console 2." in cli("new-incident", "--data", base.data, "--after", 4).stdout


def test_a_paused_mesh_and_a_relay_are_refused(drill, cli):
    base = drill.consoles[0]
    assert "is a relay" in cli("new-incident", "--data", drill.relays[0].data, "--after", 4, code=2).stderr
    for node in drill.nodes[1:]:
        node.kill()
    eventually(lambda: base.status()["pause"])
    assert "needs a working mesh" in cli("new-incident", "--data", base.data, "--after", 4, code=1).stderr
    assert base.status()["queued"] + base.status()["pending"] == 0


def test_a_successor_lists_what_to_give_again_but_nothing_of_an_earlier_incident(drill, cli):
    base = drill.consoles[0]
    begin(cli, base)
    base.send("close", targets="gate-3")
    take(base, "sector-9")
    command = ["successor", "nodes.csv", "--out", "heirs", "--data", base.data, "--abandon-mesh", base.status()["mesh"]]
    assert "to 3: close\n" in cli(*command).stdout
    again = cli(*command, "--json")["give_again"]
    assert ([one["index"] for one in again["positions"]], again["sectors"]) == ([6], ["sector-9"])


def test_a_drills_open_that_waited_at_an_absent_console_never_opens_the_gate(mesh, cli, repository):
    base, truck = mesh.consoles
    mesh.send_until_live_at(mesh.relays[0])
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    gate.start("--open-within", 3600)
    assert gate.order("open", wait="confirmed").status == 200
    truck.stop()
    host, port = private_address()  # no medium is there
    truck.radio = ["--medium", f"{host}:{port}", "--medium-key", mesh.folder / "medium.key"]
    truck.start()
    late = truck.send("open", targets=gate.node.id, wait="queued")
    truck.stop()
    eventually(lambda: (status := base.status())["sources"] == [base.id] and status["pause"] is None)
    index = begin(cli, base)

    truck.radio = None
    truck.start()
    assert eventually(lambda: truck.command(late)["superseded_by"]) == [index]
    [entry] = gate.node.log(1, start=index + 1)
    assert entry["superseded_at"] == [gate.node.id]
    reboot(gate)
    gate.node.kill()
    gate.node.start()
    assert moves_once_settled(gate) == ["open"]
    assert gate.order("close", wait="confirmed").status == 200
