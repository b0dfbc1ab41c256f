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
