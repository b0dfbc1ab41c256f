"""Names, zones and subjects, and finding their entries in the log."""

import json

from live_mesh import eventually


def report(node, index, outcome, **query):
    node.log(1, start=index)
    assert eventually(lambda: node.call("POST", f"/v1/log/{index}/{outcome}", **query).status == 200)


def test_a_zone_is_tallied_by_name_with_the_reason_of_a_failure(named_mesh, cli):
    console = named_mesh.consoles[0]
    gate, siren, dead, outsider, _ = named_mesh.relays
    dead.kill()
    sent = cli("send", "sound", "--to", "Zone:North", "--data", console.data, "--json")
    assert [receipt["name"] for receipt in sent["receipts"]] == ["Gate 3", "siren-4", "siren-5"]

    assert [(node.log(1)[0]["zone"], node.log(1)[0]["targets"]) for node in (gate, outsider)] == [
        ("north", [3]), ("north", [])]
    report(gate, 1, "done")
    report(siren, 1, "failed", reason="horn iced \N{SNOWMAN}")
    assert outsider.call("POST", "/v1/log/1/done", stale="true").refusal == (404, "not_a_target")
    summary = "accepted at index 1; 1 of 3 done; failed at siren-4 (horn iced \N{SNOWMAN}); no word from siren-5"
    eventually(lambda: console.command(sent)["summary"] == summary)
    assert console.call("GET", f"/v1/commands/{sent['ticket']}", wait="confirmed", timeout_s=0.2).refusal == (
        409, "failed")

    console.kill()
    console.start()
    assert console.command(sent)["summary"] == summary
    dead.start()
    report(dead, 1, "done")
    eventually(lambda: "2 of 3 done" in console.command(sent)["summary"])


def test_a_target_that_cannot_be_meant_is_refused(named_mesh):
    console = named_mesh.consoles[0]
    for query, words in [({"targets": "gate-9"}, 'no unit called "gate-9"'), ({"targets": "north"}, "write zone:north"),
                         ({"targets": "zone:south"}, "no such zone"), ({"targets": "zone:south,6"}, "no zone"),
                         ({"targets": "zone:"}, "zone's name"), ({"targets": "3,"}, "not a node id"),
                         ({"targets": "zone:north", "if_quiet_since": 0}, "needs a subject"),
                         ({"subject": "x" * 33}, "over 32 bytes"), ({"subject": b"\xff"}, "UTF-8"),
                         ({"subject": " "}, "no letter")]:
        answer = console.submit(b"close", **query)
        assert answer.refusal == (400, "invalid") and words in answer.json["message"], query
    assert console.submit(b"x" * 1024, subject="sector-3").refusal == (400, "invalid")
    assert console.call("POST", "/v1/log/1/failed", reason="x" * 33).refusal == (400, "invalid")
    assert console.status()["newest_index"] == 0


def test_a_condition_covers_its_subject_or_else_its_target_and_that_ones_zones(named_mesh):
    first, second = named_mesh.consoles
    eventually(lambda: first.status()["caught_up"] and second.status()["caught_up"])
    first.send(b"take", subject="Sector 3", if_quiet_since=0)
    assert second.submit(b"take", subject="sector-3", if_quiet_since=0).refusal == (409, "overridden")
    second.send(b"take", subject="sector-4", if_quiet_since=0)
    first.send(b"close", targets="zone:north")
    assert second.submit(b"open", targets="gate_3", if_quiet_since=0).refusal == (409, "overridden")
    second.send(b"open", targets="gate-6", if_quiet_since=0)
    for node in named_mesh.nodes:
        assert [entry["index"] for entry in node.log(6) if entry["verdict"] != "applies"] == [2, 5]


def test_the_log_is_filtered_running_and_stopped_and_its_export_imports(named_mesh, cli):
    console, gate = named_mesh.consoles[0], named_mesh.relays[0]
    for address in [{"targets": 3}, {}, {"targets": "zone:north"}, {"targets": "4,6", "subject": "drill"},
                    {"targets": "6,3", "if_quiet_since": 4}, {"targets": "zone:gates", "subject": "drill"}, {}]:
        console.send(b"go", **address)
    console.log(7), gate.log(7)

    def indexes(*options):
        return [json.loads(line)["index"] for line in cli("log", "--format", "jsonl", *options).stdout.splitlines()]

    def check(*node):
        assert indexes(*node, "--tail", 2) == [6, 7]
        assert indexes(*node, "--tail", 0) == []
        assert indexes(*node, "--tail", 99, "--limit", 2) == [1, 2]
        assert indexes(*node, "--to", "gate-3") == [1, 3, 5, 6]
        assert indexes(*node, "--to", "gate-3", "--from", 2, "--limit", 2) == [3, 5]
        assert indexes(*node, "--to", 3, "--tail", 1) == [6]
        assert indexes(*node, "--to", 3, "--tail", 3) == [3, 5, 6]
        assert indexes(*node, "--to", "zone:north") == [3]
        assert indexes(*node, "--subject", "Drill") == [4, 6]
        assert indexes(*node, "--subject", "drill", "--to", 3) == [6]
        assert indexes(*node, "--to", 7) == []

    check("--data", console.data)
    assert 'to zone:gates about "drill": go' in cli("log", "--data", gate.data).stdout
    with console.open("GET", "/v1/log", target="siren-4", tail=1, follow="true", limit=2) as follower:
        console.send(b"other", targets=3)
        console.send(b"sound", targets="zone:north")
        assert [json.loads(line)["index"] for line in follower] == [4, 9]

    export = named_mesh.folder / "log.jsonl"
    cli("log", "export", export, "--data", gate.data)
    gate.stop()
    assert indexes("--data", gate.data, "--bundle", gate.bundle, "--to", "gate-3", "--limit", 4) == [1, 3, 5, 6]
    assert indexes("--data", gate.data, "--bundle", gate.bundle, "--subject", "drill", "--tail", 1) == [6]
    cli("log", "import", export, "--bundle", gate.bundle, "--data", named_mesh.folder / "copy")


def test_a_mesh_gets_names_later_and_keeps_its_keys(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=2)
    before = [(node.bundle / "node.json").read_text() for node in mesh.nodes]
    roster = mesh.folder / "named.csv"
    roster.write_text('id,role,name,zone\n1,console,,\n2,relay,gate-2,north\n3,relay,"12",\n')
    provision = ["provision", roster, "--out", mesh.folder / "bundles"]
    words = cli(*provision).stdout
    assert "for: 2. To take them, add --rename" in words and "1 name, the first on line 4" in words
    mesh.start()
    assert "places or kinds: 2." in cli(*provision, "--rename", "--data", mesh.consoles[0].data).stdout
    assert before == [(node.bundle / "node.json").read_text() for node in mesh.nodes]
    assert "gate-2: delivered" in mesh.consoles[0].send(b"close", targets="zone:north", wait="delivered")["summary"]
