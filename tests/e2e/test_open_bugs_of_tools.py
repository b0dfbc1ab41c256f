"""Open bugs of the operator's tools."""

import json
import shutil
import subprocess
import uuid

import pytest
from live_mesh import PATIENCE_S, eventually
from open_bug import open_bug, promise
from small_cluster import rows_of
from test_console_page_faults import boot, report

pytestmark = open_bug


@pytest.fixture
def run(emberline, tmp_path):
    """Unlike `cli`, it takes any exit code."""
    return lambda *words: subprocess.run([emberline, *map(str, words)], cwd=tmp_path, capture_output=True, text=True)


@pytest.fixture
def provision(run, tmp_path):
    def provision(roster, console, *words):
        (tmp_path / "site.csv").write_text(roster)
        return run("provision", "site.csv", "--rename", "--data", console.data, *words)

    return provision


def failed_close(console, gate, **options):
    close = console.send("close", targets=gate.id, wait="accepted", **options)
    report(gate, close["index"], "failed")
    eventually(lambda: "failed" in console.command(close)["summary"])
    return close


def sign_off_with_queued(mesh, text, **options):
    console, *others = mesh.nodes
    eventually(lambda: console.status()["caught_up"])
    for node in others:
        node.stop()
    console.send(text, wait="queued", **options)
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S)
    eventually(lambda: console.status()["signing_off"] or process.poll() is not None)
    for node in others:
        node.start()
    return process.stdout.read()


def test_sign_off_names_a_subject_whose_take_was_still_queued(mesh):
    promise("sector-3" in sign_off_with_queued(mesh, "take", subject="sector-3", if_quiet_since=0))


def test_and_a_command_that_was_overridden_meanwhile(mesh):
    mesh.consoles[0].log(mesh.consoles[1].send("open", targets=3, wait="accepted")["index"])
    promise("overridden" in sign_off_with_queued(mesh, "close", targets=3, if_quiet_since=0))


def test_sign_off_does_not_go_ahead_while_it_cannot_tell_its_subjects(mesh, run):
    console = mesh.consoles[0]
    eventually(lambda: console.status()["caught_up"])
    console.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")
    boot(console, in_reach=False)
    assert "cannot tell which subjects" in run("sign-off", "--data", console.data, "--timeout", 1).stdout
    promise(not console.status()["signing_off"])


def test_a_roster_without_zones_keeps_a_relays_kind(lone_console, provision):
    assert provision("id,role,kind,zone\n2,relay,relay,north\n", lone_console).returncode == 0
    assert provision("id,role,kind,name\n2,relay,relay,mast\n", lone_console).returncode == 0
    promise(lone_console.call("GET", "/v1/roster").lines[1]["kind"] == "relay")


@pytest.mark.parametrize("rows", ["2,relay,a,Level -1,\n3,relay,b,Level 1,\n", "2,relay,Gate 2, west,north,\n"])
def test_a_roster_that_reads_two_ways_is_refused(lone_console, provision, rows):
    promise(provision("id,role,name,zone,notes\n" + rows, lone_console).returncode == 2)


def test_a_retired_id_that_is_replaced_at_a_console_is_awaited_in_its_zone(lone_console, provision):
    roster = "id,role,zone\n2,relay,north\n3,relay,north\n"
    assert provision(roster, lone_console).returncode == 0
    assert provision(roster, lone_console, "--retire", 2).returncode == 0
    code = provision(roster, lone_console, "--replace", 2).returncode
    promise(code != 0 or len(lone_console.send("close", targets="zone:north", wait="accepted")["receipts"]) == 2)


def test_revoke_warns_of_a_relay_whose_replacement_has_not_been_heard(mesh, cli, run):
    cli("provision", "nodes.csv", "--replace", mesh.relays[-1].id)
    promise("STILL IN" in run("revoke", "--data", mesh.consoles[0].data).stdout)


def test_a_cut_off_console_does_not_call_the_register_complete(mesh, run):
    console = mesh.consoles[0]
    eventually(lambda: console.status()["caught_up"])
    for node in mesh.nodes[1:]:
        node.stop()
    eventually(lambda: console.status()["evidence_age_s"] > 60)
    promise(run("revoke", "--update-register", "--data", console.data, "--timeout", 1).returncode != 0)


def test_revoke_refuses_a_name_that_an_unfinished_rename_moves(mesh, provision, run):
    console = mesh.consoles[0]
    assert provision("id,role,name\n3,relay,east\n4,relay,west\n", console).returncode == 0
    for node in mesh.nodes[1:]:
        node.stop()
    assert "not yet in force" in provision("id,role,name\n3,relay,west\n4,relay,east\n", console, "--timeout", 1).stderr
    promise(run("revoke", "east", "--data", console.data, "--timeout", 1).returncode == 2)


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
    promise(run("install", f"heirs/{console.id}", "--to", bundle).returncode != 0)


def test_the_timeline_has_a_failure_that_only_the_console_of_the_retry_was_told(mesh, run):
    (first, second), gate, key = mesh.consoles, mesh.relays[0], str(uuid.uuid4())
    second.log(first.send("close", targets=gate.id, wait="accepted", retry_key=key)["index"])
    first.stop()
    failed_close(second, gate, retry_key=key)
    second.stop()
    second.start()
    run("timeline", second.data, "--out", "all.csv")
    promise("failed" in [row["outcome"] for row in rows_of(mesh.folder / "all.csv")])


def test_the_timeline_names_a_gap_where_a_logbook_ends_early(mesh, cli, run):
    first, second = mesh.consoles
    first.send("early", wait="delivered")
    cli("log", "export", "early.logbook", "--data", first.data)
    second.log(failed_close(first, mesh.relays[0])["index"])
    promise(run("timeline", "early.logbook", second.data, "--out", "all.csv").returncode == 4)


def test_and_where_one_begins_late(mesh, run):
    first, second = mesh.consoles
    index = failed_close(first, mesh.relays[0])["index"]
    first.stop()
    shutil.rmtree(first.data)
    first.start()
    first.log(index)
    promise(run("timeline", first.data, second.data, "--out", "all.csv").returncode == 4)


def test_the_logbook_of_a_console_that_has_not_caught_up_is_not_called_complete(mesh, run):
    console = mesh.consoles[0]
    console.send("early", wait="delivered")
    boot(console, in_reach=False)
    promise(not json.loads(run("log", "export", "a.logbook", "--data", console.data, "--json").stdout).get("complete"))
