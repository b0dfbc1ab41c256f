"""The last copy of a log is not given up because its folder is damaged, or has moved."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest
from test_true_records import run  # noqa: F401


def damage(node, old, new):
    files = [file for file in node.data.glob("node.db*") if old in file.read_bytes()]
    assert files
    for file in files:
        file.write_bytes(file.read_bytes().replace(old, new))


def export(cli, node, code):
    file = node.mesh.folder / "log.jsonl"
    file.unlink(missing_ok=True)
    cli("log", "export", file, "--bundle", node.bundle, "--data", node.data, code=code)
    fields = ("index", "hash", "text", "verdict", "targets", "authenticated")
    return [[entry.get(field) for field in fields] for entry in map(json.loads, file.read_text().splitlines())]


def use(console, cli):
    """Leaves it stopped, with a log in which a zone's members change. Gives the mesh's id."""
    roster = console.mesh.folder / "site.csv"
    for gates, text in (("north south", "first close"), ("south north", "second close")):
        rows = "".join(f"{id},relay,{zone}\n" for id, zone in enumerate(gates.split(), 2))
        roster.write_text("id,role,zone\n1,console,\n" + rows)
        cli("provision", roster, "--rename", "--data", console.data)
        console.send(text, targets="zone:north", wait="accepted")
    console.send("last", wait="delivered")
    mesh = console.status()["mesh"]
    console.stop()
    return mesh


@pytest.mark.parametrize("record", [b"console/last-id", b"log/state", b"authority/"])
@pytest.mark.parametrize("has_run_since", [False, True])
def test_a_damaged_record_costs_no_entry(lone_console, cli, record, has_run_since):
    console = lone_console
    mesh = use(console, cli)
    whole = export(cli, console, 0)
    damage(console, record, record.upper())
    if has_run_since:
        console.start()
        assert "start a successor" in cli("go-on", "--data", console.data, "--view", 0, code=2).stderr
        console.stop()
    assert export(cli, console, 4) == whole
    made = cli("successor", "site.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
               "--abandon-mesh", mesh, "--json")
    assert made["entries"] == len(whole)


@pytest.mark.parametrize("has_sound_records", [False, True])
def test_a_successor_is_told_of_the_entries_past_a_damaged_one(lone_console, cli, has_sound_records):
    console = lone_console
    mesh = use(console, cli)
    whole = export(cli, console, 0)
    with closing(sqlite3.connect(console.data / "node.db")) as database, database:
        assert database.execute("DELETE FROM entries WHERE rowid = ?", (len(whole) - 1,)).rowcount == 1
    if not has_sound_records:
        damage(console, b"console/last-id", b"console/last-if")
    assert export(cli, console, 4) == whole[:-2]
    words = ("successor", "site.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
             "--abandon-mesh", mesh)
    assert f"ENTRIES {len(whole) - 1} TO {len(whole)} WOULD BE LOST" in cli(*words, code=1).stderr
    assert cli(*words, "--lose-through", len(whole), "--json")["entries"] == len(whole) - 2


def test_install_does_not_vouch_for_a_folder_that_it_cannot_read(lone_console, cli):
    console = lone_console
    mesh = use(console, cli)
    cli("successor", "site.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
        "--abandon-mesh", mesh)
    (console.data / "node.db").write_bytes(bytes(4096))
    bundle = shutil.copytree(console.bundle, console.mesh.folder / "unit/bundle")
    assert "cannot tell" in cli("install", "heirs/1", "--to", bundle, code=2).stderr


def test_install_doubts_a_unit_whose_data_folder_has_moved(mesh, cli, run):  # noqa: F811
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(console.send("heard")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send("never heard", wait="delivered")
    console.stop()
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
        "--abandon-mesh", old_mesh)
    words = ("install", f"heirs/{console.id}", "--to", shutil.copytree(console.bundle, mesh.folder / "unit/bundle"))
    moved = console.data.rename(mesh.folder / "moved")
    assert "cannot tell" in run(*words).stderr
    console.data.symlink_to(moved)
    assert "WOULD BE LOST" in run(*words).stderr
    console.data.unlink()
    console.data.mkdir()
    cli(*words)
