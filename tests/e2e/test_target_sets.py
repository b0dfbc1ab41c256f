"""A command names any set of units and zones, and the units that act confirm it."""

import uuid

from live_mesh import PATIENCE_S, eventually
from small_cluster import rows_of
from test_console_page_faults import boot, report

GATES = range(3, 13)


def test_ten_gates_in_two_zones_confirm_without_the_relay_and_the_siren_among_them(make_mesh, cli, tmp_path):
    mesh = make_mesh(consoles=2, relays=12)
    mesh.start()
    base, truck = mesh.consoles

    def set_roster(east):
        rows = [f"{gate},relay,gate-{gate},{'east' if gate in east else 'west' * (gate < 12)},gate" for gate in GATES]
        (tmp_path / "roster.csv").write_text("\n".join([
            "id,role,name,zone,kind", "1,console,,,", "2,console,,,", *rows,
            "13,relay,,east,relay", "14,relay,,east,siren"]))
        cli("provision", "roster.csv", "--out", "bundles", "--rename", "--data", base.data, "--timeout", PATIENCE_S)
        truck.log(base.status()["delivered"])
        eventually(lambda: base.status()["caught_up"] and truck.status()["caught_up"])

    def confirmed(command, gates):
        for gate in gates:
            assert not base.command(command)["confirmed"]
            [entry] = mesh.nodes[gate - 1].log(1, start=command["index"])
            assert entry["verdict"] == "applies" and entry["authenticated"] and gate in entry["targets"]
            report(mesh.nodes[gate - 1], command["index"], "done")
        answer = base.call("GET", f"/v1/commands/{command['ticket']}", wait="confirmed", timeout_s=PATIENCE_S)
        assert answer.status == 200 and answer.json["confirmed"]
        return answer.json

    set_roster(east=(3, 4))
    options = {"targets": "zone:east,gate-12,zone:West,3", "retry_key": uuid.uuid4()}
    wide = base.send("close", **options)
    assert "10 of 10 done; not meant for node 13, node 14" in confirmed(wide, GATES)["summary"]
    zoned = confirmed(base.send("open", targets="zone:east"), (3, 4))
    assert [receipt["stands_by"] for receipt in zoned["receipts"][2:]] == [True, True]
    assert base.call("GET", "/v1/commands", open="true").lines == []
    assert base.call("GET", "/v1/log", target=12, tail=1).json["index"] == wide["index"]
    assert base.submit("open", targets=12, if_quiet_since=wide["index"] - 1).refusal == (409, "overridden")

    set_roster(east=(3, 4, 12))
    assert truck.send("close", **options)["index"] == wide["index"]
    boot(base)
    assert base.command(wide)["confirmed"]
    base.stop()
    cli("log", "export", "base.logbook", "--data", base.data, "--bundle", base.bundle)
    assert "may go on" in cli("timeline", "base.logbook", "--out", "all.csv", code=4).stdout  # the truck is still on
    rows = rows_of(tmp_path / "all.csv")
    assert [row["outcome"] for row in rows if row["kind"] == "command"] == ["done", "done", "failed"]
    assert "node 12 is gate-12, in east" in [row["text"] for row in rows]


def test_a_console_that_may_lack_the_roster_does_not_work_out_zones(make_mesh):
    console = make_mesh(consoles=1, relays=4, labels={2: ",east", 3: ",west"}).consoles[0]
    console.start()
    assert "has not caught up" in console.submit("close", targets="zone:east,zone:west").json["message"]
    assert console.send("close", targets="Node 2,node-3", wait="queued")["receipts"][1]["target"] == 3


def test_a_command_that_would_move_nothing_is_not_taken_in_silence(lone_console, cli):
    assert "as options" in lone_console.submit('{"text": "close", "targets": [1]}').json["message"]
    assert "names no unit" in cli("send", "close gate 7", "--data", lone_console.data).stderr


def test_the_log_of_a_zone_has_a_command_whose_list_had_no_room_for_its_name(make_mesh):
    zones = {node: [f"evacuation-sector-of-{node}-{number:02}" for number in range(8)] for node in range(2, 10)}
    mesh = make_mesh(consoles=1, relays=9, labels={**{node: "," + ";".join(zones[node]) for node in zones}, 10: ",far"})
    mesh.start()
    console, relay = mesh.nodes[0], mesh.nodes[-1]
    console.send("close", targets=",".join(f"zone:{zone}" for own in zones.values() for zone in own), wait="delivered")
    first, last = f"zone:{zones[2][0]}", f"zone:{zones[9][-1]}"
    assert [len(console.call("GET", "/v1/log", target=zone).lines) for zone in (first, last, "zone:far")] == [1, 1, 0]
    relay.log(1)
    eventually(lambda: relay.status()["caught_up"])
    assert len(relay.call("GET", "/v1/log", target=first).lines) == 1
    assert "ask a console" in relay.call("GET", "/v1/log", target=last).json["message"]
