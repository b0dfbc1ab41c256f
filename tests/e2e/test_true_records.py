"""Exports, logbooks and the timeline are true, and say what they lack."""

import json
import random
import re
import shutil
import socket
import subprocess
import uuid

import pytest
from live_mesh import PATIENCE_S, eventually
from small_cluster import rows_of
from test_bridge_faults import Proxy
from test_console_page_faults import boot, report
from test_cursors import Split
from test_kept_folders import KEPT
from test_timeline import cells


@pytest.fixture
def run(emberline, tmp_path):
    """Unlike `cli`, it takes any exit code."""
    return lambda *words: subprocess.run([emberline, *map(str, words)], cwd=tmp_path, capture_output=True, text=True)


def failed_close(console, gate, **options):
    close = console.send("close", targets=gate.id, wait="accepted", **options)
    report(gate, close["index"], "failed")
    eventually(lambda: "failed" in console.command(close)["summary"])
    return close


def timeline_of(run, console, *stopped):
    logbook = console.data.with_suffix(".logbook")
    run("log", "export", logbook, "--data", console.data, *stopped)
    run("timeline", logbook, "--all", "--out", logbook.with_suffix(".csv"))
    rows = rows_of(logbook.with_suffix(".csv"))
    logbook.unlink()
    logbook.with_suffix(".csv").unlink()
    return rows


def test_an_entry_from_before_an_upgrade_is_not_dated_as_if_no_time_had_passed(make_mesh):
    console = make_mesh(consoles=1, relays=0).consoles[0]
    shutil.rmtree(console.bundle)
    shutil.copytree(KEPT / "format-2/bundle", console.bundle)
    shutil.copytree(KEPT / "format-2/data", console.data, ignore=shutil.ignore_patterns("logbook"))
    console.start()
    console.send("new", wait="delivered")
    log = eventually(lambda: (log := console.call("GET", "/v1/log", record="true").lines)[-1].get("time") and log)
    assert not log[0].get("time") or log[0]["time_estimated"]


def test_an_unsent_command_from_before_the_notebook_is_not_dated_1970(stranded_console, run):
    console = stranded_console
    close = eventually(lambda: (sent := console.submit("close", expiry_s=5, wait="queued")).status == 200 and sent.json)
    eventually(lambda: console.command(close)["state"] == "expired")
    console.send("later", wait="queued")
    console.stop()
    shutil.rmtree(console.data / "notebook")  # release 2.0.0 kept none
    console.start()
    console.stop()
    times = dict(cells(timeline_of(run, console, "--bundle", console.bundle), "command", "text", "time_utc"))
    assert not times["close"].startswith("1970")


def test_a_stopped_unit_that_started_at_the_present_after_a_go_on_is_exported(mesh, cli, run):
    split = Split(mesh, cli)
    split.part("open")
    split.go_on()
    split.grow_to(5)
    for node in split.survivors:  # so that the entries are history, and no longer live traffic
        node.log(5)
        node.stop()
        node.start()
    unit = split.unit
    folders = "--bundle", unit.bundle, "--data", unit.data
    shutil.rmtree(unit.data)
    cli("log", "start-at-present", "--give-up-history", unit.id, *folders)
    unit.start()
    eventually(lambda: unit.status()["caught_up"] and unit.status()["first_index"] == 6)
    last = split.console.send("last")["index"]
    eventually(lambda: unit.status()["delivered"] == last)  # after a go-on, a reading from a bare index is refused
    unit.stop()
    assert run("log", "export", "log.csv", *folders).returncode == 0


def test_a_change_of_the_roster_that_waits_is_no_command_in_the_timeline(mesh, run):
    def provision(roster, console, *words):
        (mesh.folder / "site.csv").write_text(roster)
        return run("provision", "site.csv", "--rename", "--data", console.data, *words)

    console = mesh.consoles[0]
    assert provision("id,role,name\n3,relay,east\n", console).returncode == 0
    for node in mesh.nodes[1:]:
        node.stop()
    assert "not yet in force" in provision("id,role,name\n3,relay,west\n", console, "--timeout", 1).stderr
    assert not cells(timeline_of(run, console), "command", "text")


def test_a_successor_does_not_deny_an_inherited_rename(lone_console, cli, run):
    console, folder = lone_console, lone_console.mesh.folder
    (folder / "site.csv").write_text("id,role,name\n1,console,base\n")
    cli("provision", "site.csv", "--rename", "--data", console.data)
    console.send("close", targets="base", wait="delivered")
    old_mesh = console.status()["mesh"]
    console.stop()
    cli("successor", "site.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
        "--abandon-mesh", old_mesh)
    console.bundle, console.data = folder / "heirs/1", folder / "data/heir"
    cli("log", "import", "heirs/inherited-log.jsonl", "--bundle", console.bundle, "--data", console.data)
    console.start()
    console.send("open", wait="delivered")
    [change] = [row for row in timeline_of(run, console) if row["index"] == "1"]
    assert change["outcome"] != "not in force"


def test_the_logbook_of_a_killed_console_has_each_event_that_it_saved(lone_console, run):
    console = lone_console
    for text in (f"fire {number}" for number in range(20)):  # notes are saved every 2 s, so a try may be lucky
        assert console.call("POST", "/v1/events", text).status == 200
        eventually(lambda: text.encode() in console.call("GET", "/v1/events").body)
        console.kill()
        assert (text,) in cells(timeline_of(run, console, "--bundle", console.bundle), "event", "text")
        console.start()


def test_a_console_whose_logbook_is_removed_still_saves_its_notes(lone_console):
    console = lone_console
    console.send("close", targets=1, wait="delivered")
    eventually((console.data / "logbook/seal").exists)
    console.stop()
    console.start()
    (console.data / "logbook").rename(console.mesh.folder / "removed")
    console.send("open", targets=1, wait="delivered")
    eventually(lambda: console.call("POST", "/v1/log/2/done").status == 200)
    eventually(lambda: b'"done"' in console.call("GET", "/v1/log", record="true").body)
    console.call("POST", "/v1/events", "fire")
    eventually(lambda: b'"fire"' in console.call("GET", "/v1/notes").body)
    eventually((console.data / "logbook/seal").exists)
    console.stop()
    console.start()
    assert b"lost power or was killed" not in console.call("GET", "/v1/notes").body
    eventually(lambda: console.status()["caught_up"])
    assert [bool(line["time"]) for line in console.call("GET", "/v1/log", record="true").lines] == [True, True]


def test_a_first_start_on_a_card_that_can_make_no_file_disputes_no_id(make_mesh):
    mesh = make_mesh(consoles=1, relays=3)
    console, gate = mesh.consoles[0], mesh.relays[-1]
    gate.data.mkdir(parents=True)
    for folder in gate.bundle, gate.data:
        folder.chmod(0o500)
    gate.process = mesh.spawn("--user", mesh.program, *gate.arguments(), "--json", program="unshare")  # not as root
    gate.url = json.loads(gate.process.stdout.readline())["url"]
    for folder in gate.bundle, gate.data:
        folder.chmod(0o700)
    for node in mesh.nodes[:-1]:
        node.start()
    for _ in range(2):
        close = console.send("close", targets=gate.id, wait="accepted")
        eventually(lambda: gate.call("POST", f"/v1/log/{close['index']}/done").status == 200)
        eventually(lambda: console.command(close)["receipts"][0]["state"] in ("done", "disputed"))
        assert console.command(close)["confirmed"]
        gate.kill()
        gate.start()


def test_install_doubts_a_used_bundle_whose_data_folder_is_elsewhere(mesh, cli, run):
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(console.send("heard")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send("never heard", wait="delivered")
    console.stop()
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
        "--abandon-mesh", old_mesh)
    bundle = shutil.copytree(console.bundle, mesh.folder / "unit/bundle")
    assert "WOULD BE LOST" in run("install", f"heirs/{console.id}", "--to", bundle).stderr
    (bundle / "last-data-folder").unlink()  # release 3.0.0 left none
    assert "cannot tell" in run("install", f"heirs/{console.id}", "--to", bundle).stderr
    (mesh.folder / "unit/data").mkdir()
    cli("install", f"heirs/{console.id}", "--to", bundle)


def test_the_timeline_has_a_failure_that_only_the_console_of_the_retry_was_told(mesh, run):
    (first, second), gate, key = mesh.consoles, mesh.relays[0], str(uuid.uuid4())
    second.log(first.send("close", targets=gate.id, wait="accepted", retry_key=key)["index"])
    first.stop()
    failed_close(second, gate, retry_key=key)
    second.stop()
    second.start()
    run("timeline", second.data, "--out", "all.csv")
    assert "failed" in [row["outcome"] for row in rows_of(mesh.folder / "all.csv")]


def test_the_timeline_names_a_gap_where_a_logbook_ends_early(mesh, cli, run):
    first, second = mesh.consoles
    first.send("early", wait="delivered")
    cli("log", "export", "early.logbook", "--data", first.data)
    second.log(failed_close(first, mesh.relays[0])["index"])
    assert run("timeline", "early.logbook", second.data, "--out", "all.csv").returncode == 4


def test_the_timeline_names_a_logbooks_early_end_though_its_console_has_logged_nothing_since(mesh, cli, run):
    first, second = mesh.consoles
    first.send("early", wait="delivered")
    cli("log", "export", "early.logbook", "--data", first.data)
    eventually(lambda: second.send("later", wait="delivered")
               and "still on" in gaps_of(run, "early.logbook", second.data))
    first.log(second.status()["delivered"])
    assert "still on" not in gaps_of(run, "early.logbook", first.data, second.data)


def test_the_timeline_marks_all_of_a_longer_history_that_was_given_up(mesh, cli, run):
    split = Split(mesh, cli)
    split.part("close")
    eventually(lambda: split.stray.status()["delivered"] == split.unit.status()["delivered"])
    split.go_on()
    split.console.send("new", wait="delivered")
    run("log", "export", "stray.logbook", "--bundle", split.stray.bundle, "--data", split.stray.data)
    run("timeline", "stray.logbook", split.console.data, "--out", "all.csv")
    details = dict(cells(rows_of(mesh.folder / "all.csv"), "command", "text", "detail"))
    assert details["close"].startswith("only in the log of stray.logbook")


def test_the_timeline_names_a_gap_where_a_logbook_begins_late(mesh, run):
    first, second = mesh.consoles
    index = failed_close(first, mesh.relays[0])["index"]
    first.stop()
    shutil.rmtree(first.data)
    first.start()
    first.log(index)
    assert run("timeline", first.data, second.data, "--out", "all.csv").returncode == 4


def test_the_logbook_of_a_console_that_has_not_caught_up_is_not_called_complete(mesh, run):
    console = mesh.consoles[0]
    console.send("early", wait="delivered")
    boot(console, in_reach=False)
    assert not json.loads(run("log", "export", "a.logbook", "--data", console.data, "--json").stdout).get("complete")


def test_an_export_at_a_console_that_is_cut_off_is_not_called_complete(mesh, run):
    console = mesh.consoles[0]
    console.send("early", wait="delivered")
    for node in mesh.nodes[1:]:
        node.kill()
    eventually(lambda: console.status()["cut_off"])
    export = run("log", "export", "log.csv", "--data", console.data, "--json")
    assert (export.returncode, json.loads(export.stdout)["complete"]) == (4, False)
    assert "may go on after entry 1" in gaps_of(run, console.data)


@pytest.mark.parametrize("name", ["log.csv", "a.logbook"])
def test_an_export_just_after_a_cut_is_not_complete(mesh, run, name):
    console, reader = mesh.consoles[0], mesh.relays[0]
    console.send("early", wait="delivered")
    reader.log(1)
    export = "log", "export", name, "--url", reader.url, "--token-file", reader.bundle / "read-token", "--json"
    assert json.loads(run(*export).stdout)["complete"]
    (mesh.folder / name).unlink()
    for node in set(mesh.nodes) - {reader}:
        node.kill()
    cut = run(*export)
    assert (cut.returncode, json.loads(cut.stdout)["complete"]) == (4, False)


@pytest.mark.parametrize("data, new_id", [("unit/data", 2), ("elsewhere", 2), ("unit/data", 3)])
def test_an_event_that_waits_at_a_unit_reaches_the_successors_console(make_mesh, cli, data, new_id):
    mesh = make_mesh(consoles=1, relays=new_id - 1)
    console, sensor, *lost = mesh.nodes
    sensor.bundle, sensor.data = shutil.copytree(sensor.bundle, mesh.folder / "unit/bundle"), mesh.folder / data
    mesh.start()
    sensor.log(console.send("close", wait="delivered")["index"])
    old_mesh = console.status()["mesh"]
    console.stop()
    assert sensor.call("POST", "/v1/events", "fire").status == 200
    sensor.stop()
    for unit in lost:  # whose id the sensor takes
        unit.stop()
        mesh.nodes.remove(unit)
        (mesh.folder / "nodes.csv").write_text(re.sub(r"\n2,.*", "", (mesh.folder / "nodes.csv").read_text()))
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", sensor.bundle, "--data", sensor.data,
        "--abandon-mesh", old_mesh)
    told = cli("install", f"heirs/{new_id}", "--to", sensor.bundle).stderr
    assert "fire" in told
    assert "will send them" in told
    assert "fire" not in cli("install", f"heirs/{new_id}", "--to", sensor.bundle).stderr
    shutil.rmtree(mesh.folder / "heirs")
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
        "--abandon-mesh", old_mesh)
    assert "will send them" in cli("install", f"heirs/{new_id}", "--to", sensor.bundle).stderr
    console.bundle, console.data = mesh.folder / "heirs/1", mesh.folder / "data/heir"
    sensor.id = new_id
    if sensor.data.exists():  # `install` moves only one beside the bundle
        sensor.data.rename(mesh.folder / "aside")
    for node in mesh.nodes:
        cli("log", "import", "heirs/inherited-log.jsonl", "--bundle", node.bundle, "--data", node.data)
    mesh.start()
    [event] = eventually(lambda: console.call("GET", "/v1/events").lines)
    assert (event["node"], event["text"]) == (new_id, "fire")


def gaps_of(run, *logbooks):
    return " ".join(json.loads(run("timeline", *logbooks, "--out", f"{uuid.uuid4()}.csv", "--json").stdout)["gaps"])


def test_the_timeline_finds_a_clock_that_was_wrong_for_a_while(mesh, cli, run):
    for text in "open", "close":
        index = mesh.consoles[0].send(text, wait="delivered")["index"]
    for console in mesh.consoles:
        console.log(index)
        cli("log", "export", f"{console.id}.logbook", "--data", console.data)
        book = mesh.folder / f"{console.id}.logbook"
        *start, close, end = book.read_text().replace('estimated":true', 'estimated":false').splitlines(True)
        slow = re.sub(r'"time":"\d+', '"time":"2001', close)
        book.write_text("".join([*start, slow if console.id == 1 else close, end]))
    assert "differ by" in gaps_of(run, "1.logbook", "2.logbook")
    assert "differ by" in gaps_of(run, "2.logbook", "1.logbook")
    assert "dated before an earlier one" in gaps_of(run, "1.logbook")


def test_a_logbook_with_no_notes_does_not_pass_for_its_consoles(lone_console, cli, run):
    console = lone_console
    console.send("close", wait="delivered")
    console.stop()
    cli("log", "export", "console.logbook", "--data", console.data, "--bundle", console.bundle)
    for book in "logbook", "notebook":  # a relay that takes its id keeps neither
        shutil.rmtree(console.data / book, ignore_errors=True)
    cli("log", "export", "relay.logbook", "--data", console.data, "--bundle", console.bundle)
    assert "No logbook of console 1" in gaps_of(run, "relay.logbook")
    assert gaps_of(run, "relay.logbook", "console.logbook") == ""


def gate_in_successor(mesh, cli, *payloads):
    source, gate = mesh.consoles[0], mesh.relays[0]
    for payload in payloads:
        source.log(source.send(payload, targets=gate.id, wait="accepted")["index"])
    old_mesh = source.status()["mesh"]
    for node in mesh.nodes:
        node.stop()
    heirs = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", source.bundle, "--data", source.data,
                "--abandon-mesh", old_mesh, "--json")
    gate.bundle, gate.data = mesh.folder / "heirs" / str(gate.id), mesh.folder / "data/heir"
    cli("log", "import", heirs["log"], "--bundle", gate.bundle, "--data", gate.data)
    gate.start()
    eventually(lambda: len(payloads) in [line.get("index") for line in gate.call("GET", "/v1/log", stale="true").lines])
    return gate


def test_a_successor_offers_no_command_that_a_long_one_had_superseded(mesh, cli):
    gate = gate_in_successor(mesh, cli, b"open", b"close:" + random.Random(1).randbytes(194))
    assert all(line["before_installation"] for line in gate.call("GET", "/v1/log", stale="true").lines)
    *entries, end = gate.call("GET", "/v1/inbox", stale="true", follow="false").lines
    assert not entries
    assert end["newest_off_roster"] == 2


@pytest.mark.parametrize("roster", ["id,role,name\n1,console,Node 4\n4,relay,\n",
                                    "id,role,Name,Unit name\n1,console,Ann,base\n",
                                    "id,role,zone,zone 2\n1,console,north,east\n"])
def test_a_roster_by_which_a_command_would_miss_its_unit_is_refused(run, tmp_path, roster):
    (tmp_path / "site.csv").write_text(roster)
    assert run("provision", "site.csv", "--out", "bundles").returncode == 2
    (tmp_path / "site.csv").write_text("id,role,name\n1,console,Node 1\n2,relay,Node 7\n")
    assert run("provision", "site.csv", "--out", "bundles").returncode == 0


class FirstOrderOnly(Proxy):
    has_passed_one = False

    def join(self, near):
        if near.recv(15, socket.MSG_PEEK) == b"POST /v1/orders":
            if self.has_passed_one:
                return near.close()
            self.has_passed_one = True
        super().join(near)


@pytest.mark.parametrize("sequel", [["revoke", "--new-key"], ["provision", "one.csv", "--rename"]])
def test_half_a_rename_is_not_called_in_force(mesh, cli, run, sequel):
    def outcomes(*stopped):
        return [row["outcome"] for row in timeline_of(run, console, *stopped) if "forest" in row["text"]]

    console, register = mesh.consoles[0], mesh.folder / "bundles/mesh.json"
    noise = random.Random(1).randbytes
    rows = "".join(f"{node.id},relay,forest {noise(28).hex()},{';'.join(noise(16).hex() for _ in range(8))}\n"
                   for node in mesh.relays)
    (mesh.folder / "all.csv").write_text("id,role,name,zone\n" + rows)
    (mesh.folder / "one.csv").write_text("id,role,name\n3,relay,east\n")
    backup = register.read_bytes()
    eventually(lambda: console.status()["caught_up"])
    with FirstOrderOnly(console.address) as proxy:
        (mesh.folder / "token").write_text(console.token)
        run("provision", "all.csv", "--rename", "--url", f"http://{proxy.address}", "--token-file", "token",
            "--timeout", 3)
    eventually(lambda: console.status()["orders"]["count"] == 1)
    register.write_bytes(backup)
    update = cli("revoke", "--update-register", "--data", console.data).stdout
    cli(*sequel, "--data", console.data, "--timeout", PATIENCE_S)
    assert outcomes() == ["not in force"]
    assert "was cut short" in update
    cli("provision", "all.csv", "--rename", "--data", console.data, "--timeout", PATIENCE_S)
    console.stop()
    half, *whole = outcomes("--bundle", console.bundle)
    assert (half, set(whole)) == ("not in force", {"in force"}) and len(whole) > 1
