"""The data folders, bundles, registers and exports of released versions. Every later one must open them, and go on.

To keep one more: /usr/bin/python3 tests/e2e/test_kept_folders.py build/release/emberline
Their keys and tokens have only ever served this test.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from live_mesh import LiveMesh, eventually
from test_proofs import write_first_register

KEPT = Path(__file__).parent / "kept_folders"
ALL = sorted(KEPT.iterdir())
WITH_REGISTER = [kept for kept in ALL if (kept / "register").exists()]
# The console has founded its mesh alone, and the relays never start.
ROSTER = """id,role,latitude,longitude,name,zone
1,console,41.2,-8.6,base,north
2,relay,41.201,-8.6,gate-2,north;gates
3,relay,41.202,-8.6,gate-3,gates
"""
# A reader works these out from the present, and they are not on the disk.
PASSING = {"age_s", "age_min_s", "age_max_s", "since_stamp_s", "expiry", "catch_up", "expired"}


def send_history(console, **options):
    return [console.send(b"sound siren", retry_key="first", wait="delivered"),
            console.send(b"close gate", retry_key="second", targets=1, if_quiet_since=0, expiry_s=3600,
                         wait="delivered", **options)]


def exported(kept):
    lines = (kept / "log.jsonl").read_text().splitlines()
    return [{name: value for name, value in json.loads(line).items() if name not in PASSING} for line in lines]


@pytest.fixture
def console(kept, make_mesh, cli):
    node = make_mesh(consoles=1, relays=0).consoles[0]
    shutil.rmtree(node.bundle)
    shutil.copytree(kept / "bundle", node.bundle)
    shutil.copytree(kept / "data", node.data)
    if kept not in WITH_REGISTER:
        write_first_register(node.bundle)
        cli("provision", "nodes.csv", "--add-authority")
    node.start()
    # A console of the first release adds an entry, from which on every command needs its proof.
    eventually(lambda: node.status()["delivered"] == len(exported(kept)) + (kept not in WITH_REGISTER))
    return node


@pytest.mark.parametrize("kept", ALL, ids=lambda path: path.name)
def test_a_kept_folder_opens_with_its_log_retry_keys_and_vote(kept, console):
    texts = [entry["text"] for entry in exported(kept)] + [r"\xff\x00order\xe7,"] * (kept not in WITH_REGISTER)
    assert console.status()["delivered"] == len(texts)
    # That mesh got its names after its founding, so it is told to put them in the log.
    assert ["--rename" in alarm for alarm in console.status()["alarms"]] == [True] * (kept.name == "format-3")
    assert [command["index"] for command in send_history(console)] == [1, 2]
    console.send(b"new")
    assert console.texts(len(texts) + 1) == ["sound siren", "close gate", *texts[2:], "new"]
    assert not list(console.data.rglob("damaged-*"))


@pytest.mark.parametrize("kept", ALL, ids=lambda path: path.name)
def test_a_kept_folder_exports_all_that_it_did_then(kept, console, cli, tmp_path):
    stopped = shutil.copytree(kept, tmp_path / "stopped", ignore=shutil.ignore_patterns("log.jsonl"))
    cli("log", "export", stopped / "log.jsonl", "--bundle", stopped / "bundle", "--data", stopped / "data")
    cli("log", "export", "log.jsonl", "--data", console.data)
    for log in exported(stopped), exported(tmp_path)[:len(exported(kept))]:
        for then, now in zip(exported(kept), log, strict=True):
            if then["verdict"] == "applies" and not then.get("authenticated"):
                then["verdict"] = "unproven"
            assert {name: now[name] for name in then} == then


@pytest.mark.parametrize("kept", ALL, ids=lambda path: path.name)
def test_a_kept_export_still_matches_its_hashes(kept, cli, tmp_path):
    shutil.copytree(kept / "bundle", tmp_path / "bundle")
    answer = cli("log", "import", kept / "log.jsonl", "--bundle", "bundle", "--data", "data", "--json")
    assert answer["entries"] == len(exported(kept))


@pytest.mark.parametrize("kept", WITH_REGISTER, ids=lambda path: path.name)
def test_a_kept_mesh_has_its_names_and_conditions(console):
    assert [(unit["name"], sorted(unit["zones"])) for unit in console.call("GET", "/v1/roster").lines] == [
        ("base", ["north"]), ("gate-2", ["gates", "north"]), ("gate-3", ["gates"])]
    late = console.submit(b"stay", subject="sector-3", if_quiet_since=2)
    assert late.refusal == (409, "overridden")
    assert [entry["text"] for entry in console.call("GET", "/v1/log", target="zone:north").lines] == ["leave"]


@pytest.mark.parametrize("kept", WITH_REGISTER, ids=lambda path: path.name)
def test_a_kept_register_signs_the_next_order_and_writes_new_bundles(kept, console, cli, tmp_path):
    shutil.copytree(kept / "register", tmp_path / "bundles", dirs_exist_ok=True)
    orders = console.status()["orders"]
    # Its names, and then its added units, are orders too.
    count = {"format-2": 1, "format-3": 1, "format-4": 2}.get(kept.name, 3)
    assert (orders["count"], orders["key"]) == (count, count)
    assert cli("revoke", "gate-2", "--data", console.data, "--json")["key"] == count + 1
    (tmp_path / "more.csv").write_text("id,role\n4,console\n")
    assert cli("provision", "more.csv", "--json")["added"] == [4]
    cli("provision", "more.csv", "--rename", "--data", console.data)
    assert console.status()["alarms"] == []


def keep_folder(program, scratch):
    def run(*arguments):
        subprocess.run([program, *arguments], cwd=scratch, check=True)

    mesh = LiveMesh(program, scratch, consoles=1, relays=0)
    try:
        (scratch / "roster.csv").write_text(ROSTER)
        mesh.start_medium()
        mesh.start()
        [console] = mesh.consoles
        send_history(console, topic="none")
        run("provision", "roster.csv", "--data", console.data)
        run("provision", "roster.csv", "--rename", "--data", console.data)
        index = console.send(b"leave", targets="zone:north", subject="sector-3", wait="accepted")["index"]
        assert console.call("POST", f"/v1/log/{index}/failed", reason="jammed").status == 200
        console.send(b"long " * 40, targets="base", wait="delivered")
        run("send", "close: for the night", "--to", "gate-2", "--urgent", "--data", console.data)
        assert console.submit(b"open", targets="gate-2", waited_s=20).refusal == (409, "overtaken")
        run("sector", "take", "sector-4", "--data", console.data)
        run("revoke", "gate-3", "--data", console.data)
        packed = [console.send(f"short {number}", wait="queued") for number in range(8)]
        eventually(lambda: console.command(packed[-1])["state"] == "accepted")
        kept = KEPT / f"format-{console.status()['disk_format']}"
        console.stop()
        shutil.copytree(console.bundle, kept / "bundle", ignore=shutil.ignore_patterns("last-data-folder"))
        shutil.copytree(console.data, kept / "data")
        shutil.copytree(scratch / "bundles", kept / "register", ignore=shutil.ignore_patterns("[0-9]*"))
        run("log", "export", kept / "log.jsonl", "--bundle", console.bundle, "--data", console.data)
    finally:
        mesh.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        keep_folder(Path(sys.argv[1]).resolve(), Path(folder))
