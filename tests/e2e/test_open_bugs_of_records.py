"""Open bugs of exports, logbooks and the timeline."""

import shutil

from live_mesh import eventually
from open_bug import open_bug, promise
from small_cluster import rows_of
from test_cursors import Split
from test_kept_folders import KEPT
from test_open_bugs_of_tools import provision, run  # noqa: F401
from test_timeline import cells

pytestmark = open_bug


def timeline_of(run, console, *stopped):  # noqa: F811
    logbook = console.data.with_suffix(".logbook")
    run("log", "export", logbook, "--data", console.data, *stopped)
    run("timeline", logbook, "--out", logbook.with_suffix(".csv"))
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
    promise(not log[0].get("time") or log[0]["time_estimated"])


def test_an_unsent_command_from_before_the_notebook_is_not_dated_1970(stranded_console, run):  # noqa: F811
    console = stranded_console
    close = eventually(lambda: (sent := console.submit("close", expiry_s=5, wait="queued")).status == 200 and sent.json)
    eventually(lambda: console.command(close)["state"] == "expired")
    console.send("later", wait="queued")
    console.stop()
    shutil.rmtree(console.data / "notebook")  # release 2.0.0 kept none
    console.start()
    console.stop()
    times = dict(cells(timeline_of(run, console, "--bundle", console.bundle), "command", "text", "time_utc"))
    promise(not times["close"].startswith("1970"))


def test_a_stopped_unit_that_started_at_the_present_after_a_go_on_is_exported(mesh, cli, run):  # noqa: F811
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
    unit.log(1, split.console.send("last")["index"])
    unit.stop()
    promise(run("log", "export", "log.csv", *folders).returncode == 0)


def test_a_change_of_the_roster_that_waits_is_no_command_in_the_timeline(mesh, provision, run):  # noqa: F811
    console = mesh.consoles[0]
    assert provision("id,role,name\n3,relay,east\n", console).returncode == 0
    for node in mesh.nodes[1:]:
        node.stop()
    assert "not yet in force" in provision("id,role,name\n3,relay,west\n", console, "--timeout", 1).stderr
    promise(not cells(timeline_of(run, console), "command", "text"))


def test_a_successor_calls_an_inherited_rename_in_force(lone_console, cli, run):  # noqa: F811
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
    promise(change["outcome"] != "not in force")


def test_the_logbook_of_a_killed_console_has_each_event_that_it_saved(lone_console, run):  # noqa: F811
    console = lone_console
    for text in (f"fire {number}" for number in range(20)):  # notes are saved every 2 s, so a try may be lucky
        assert console.call("POST", "/v1/events", text).status == 200
        eventually(lambda: text.encode() in console.call("GET", "/v1/events").body)
        console.kill()
        promise((text,) in cells(timeline_of(run, console, "--bundle", console.bundle), "event", "text"))
        console.start()
