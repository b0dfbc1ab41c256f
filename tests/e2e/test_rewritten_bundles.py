"""What `provision`, `install` and `successor` write over earlier work that is old, damaged or unfinished."""

import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_open_bugs import open_bug, setting_the_scene
from test_proofs import edit_document

Cli = Callable[..., Any]
ROSTER = "id,role,name,zone\n1,console,base,\n2,console,truck,\n3,relay,gate,south\n"
MOVED = ROSTER.replace("south", "north")


def read(path: Path) -> Any:
    return json.loads(path.read_text())


@pytest.fixture
def provision(cli: Cli, tmp_path: Path) -> Cli:
    def run(roster: str, *words: object) -> Any:
        (tmp_path / "roster.csv").write_text(roster)
        return cli("provision", "roster.csv", *words, "--json")

    return run


@pytest.fixture
def bundles(provision: Cli, tmp_path: Path) -> Path:
    """Of a mesh that never runs, and whose bundles have left the folder."""
    provision(ROSTER)
    for node in "123":
        shutil.move(tmp_path / "bundles" / node, tmp_path / node)
    return tmp_path / "bundles"


def test_a_roster_that_contradicts_the_register_makes_no_console_current(bundles: Path, provision: Cli) -> None:
    def is_outdated() -> bool:
        return read(bundles / "1/names.json")["revision"] < read(bundles / "4/names.json")["revision"]

    provision(MOVED + "4,relay,,east\n")
    assert is_outdated()
    provision(MOVED + "4,relay,,east\n5,relay,,\n")
    assert is_outdated()
    shutil.rmtree(bundles / "1")
    assert provision(ROSTER + "4,relay,,east\n")["to_install_again"] == [1, 2]
    assert not is_outdated()


def test_a_restored_register_overtakes_the_revisions_that_it_never_knew(lone_console: LiveNode, provision: Cli,
                                                                        cli: Cli, tmp_path: Path) -> None:
    folder = tmp_path / "bundles"
    provision(ROSTER, "--rename")
    before = read(folder / "1/names.json")
    cli("revoke", "--update-register", "--data", lone_console.data)
    assert provision(ROSTER, "--rename")["to_install_again"] == [1, 2, 3]
    after = read(folder / "1/names.json")
    assert after["names_revision"] == after["revision"] > before["revision"]
    assert provision(ROSTER, "--rename")["to_install_again"] == []


def test_a_restored_register_overtakes_the_mesh_though_the_clock_is_behind(make_mesh: Callable[..., LiveMesh], cli: Cli,
                                                                           provision: Cli, tmp_path: Path) -> None:
    mesh = make_mesh(consoles=1, relays=0)
    register = tmp_path / "bundles/mesh.json"
    edit_document(register, lambda document: document["names"].update(revision=4 * 10**9))
    backup = register.read_text()
    provision(ROSTER, "--rename")
    provision(MOVED, "--rename")
    lost = read(register)["names"]["revision"]
    mesh.start()
    register.write_text(backup)
    cli("revoke", "--update-register", "--data", mesh.consoles[0].data)
    for path in register.parent.glob("[1n]*"):
        shutil.move(path, tmp_path)
    provision(ROSTER, "--rename")
    assert read(register)["names"]["revision"] > lost


def test_a_relay_that_moved_after_the_backup_is_moved_back(lone_console: LiveNode, provision: Cli, cli: Cli,
                                                           tmp_path: Path) -> None:
    folder = tmp_path / "bundles"
    provision(ROSTER, "--rename")
    backup = (folder / "mesh.json").read_text()
    provision(MOVED, "--rename")
    for node in "123":
        shutil.rmtree(folder / node)
    (folder / "mesh.json").write_text(backup)
    cli("revoke", "--update-register", "--data", lone_console.data)
    assert 3 in provision(ROSTER, "--rename")["to_install_again"]


def test_a_restored_register_writes_only_the_relays_that_show_other_zones(make_mesh: Callable[..., LiveMesh], cli: Cli,
                                                                          provision: Cli, tmp_path: Path) -> None:
    mesh = make_mesh(consoles=1, relays=3, labels={2: ",south", 3: ",south"})
    register, roster = tmp_path / "bundles/mesh.json", (tmp_path / "nodes.csv").read_text()
    backup = register.read_text()
    provision(roster.replace("south", "north", 1), "--rename")
    mesh.start()
    eventually(lambda: all(node.status()["caught_up"] for node in mesh.nodes))
    shutil.move(register.parent, tmp_path / "lost")
    register.parent.mkdir()
    register.write_text(backup)
    cli("revoke", "--update-register", "--url", mesh.consoles[0].url, "--token-file", "lost/1/api-token")
    assert provision(roster, "--rename")["to_install_again"] == [1, 2]


@pytest.mark.parametrize("has_names", [True, False])
def test_an_old_register_makes_no_console_current_with_a_stale_zone(bundles: Path, provision: Cli,
                                                                    has_names: bool) -> None:
    backup = (bundles / "mesh.json").read_text()
    provision(MOVED, "--rename")
    for node in "123":
        shutil.rmtree(bundles / node)
    if not has_names:
        (bundles / "names.json").unlink()
    (bundles / "mesh.json").write_text(backup)
    for rows, newest in (("4,relay,north\n5,console,", 4), ("6,relay,north", 6)):
        provision("id,role,zone\n" + rows)
        names = read(bundles / "5/names.json")
        assert (names["units"][2]["zones"] == ["north"]) == has_names
        assert names["revision"] < read(bundles / f"{newest}/names.json")["revision"]
    provision(MOVED + "4,relay,,north\n5,console,,\n6,relay,,north\n", "--rename")
    assert read(bundles / "5/names.json")["revision"] == read(bundles / "names.json")["revision"]


def is_current(console: Path) -> bool:
    return bool(read(console / "names.json")["revision"] == read(console.parent / "names.json")["revision"])


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("roster, words", [
    ("id,role,zone\n4,relay,north", []),
    ("id,role,zone\n4,relay,north", ["--rename"]),
    ("id,role,zone\n1,console,\n2,console,\n3,relay,north\n4,relay,north", []),
])
def test_an_old_folder_makes_no_console_current_with_a_stale_zone(
        provision: Cli, tmp_path: Path, in_place: bool, roster: str, words: list[str]) -> None:
    folder = tmp_path / "bundles"
    provision(ROSTER)
    shutil.copytree(folder, tmp_path / "backup")
    provision(MOVED, "--rename")
    if not in_place:
        shutil.rmtree(folder)
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    provision(roster, *words)
    assert not is_current(folder / "1")
    provision(MOVED + "4,relay,,north\n", "--rename")
    assert is_current(folder / "1") and read(folder / "1/names.json")["units"][2]["zones"] == ["north"]


def test_a_console_from_an_old_folder_brings_no_key_that_leaves_a_relay_out(provision: Cli, tmp_path: Path) -> None:
    provision(ROSTER)
    shutil.copytree(tmp_path / "bundles", tmp_path / "backup")
    provision("id,role\n4,relay")
    for folder, has_pages in ("backup", False), ("bundles", True):
        provision("id,role\n1,console", "--out", folder, "--replace", 1)
        assert bool(read(tmp_path / folder / "1/node.json")["orders"]["open"][1:]) == has_pages


def test_a_folder_that_was_renamed_or_whose_copy_a_whole_roster_vouches_for_is_current(
        provision: Cli, tmp_path: Path) -> None:
    provision(ROSTER)
    shutil.copytree(tmp_path / "bundles", tmp_path / "copy")
    (tmp_path / "bundles").rename(tmp_path / "renamed")
    (tmp_path / "renamed/mesh.json").chmod(0o400)
    provision(ROSTER, "--out", "copy")
    for folder in "renamed", "copy":
        provision("id,role,zone\n4,relay,north", "--out", folder)
        assert is_current(tmp_path / folder / "1")


@open_bug("offline, nothing shows that a whole roster is as old as the copy")
def test_an_old_folder_with_its_old_roster_makes_no_console_current(provision: Cli, tmp_path: Path) -> None:
    with setting_the_scene():
        provision(ROSTER)
        shutil.copytree(tmp_path / "bundles", tmp_path / "backup")
        provision(MOVED, "--rename")
        provision(ROSTER + "4,relay,,north\n", "--out", "backup", "--rename")
    assert not is_current(tmp_path / "backup/1")


@open_bug("an image brings back all that the machine could tell an old register by")
def test_a_restored_disk_image_makes_no_console_current(provision: Cli, tmp_path: Path) -> None:
    with setting_the_scene():
        provision(ROSTER)
        # Files are only ever replaced, so links keep the old ones as an image does, with their times of birth.
        shutil.copytree(tmp_path / "bundles", tmp_path / "image", copy_function=os.link)
        provision(MOVED, "--rename")
        shutil.rmtree(tmp_path / "bundles")
        (tmp_path / "image").rename(tmp_path / "bundles")
        provision("id,role,zone\n4,relay,north")
        assert read(tmp_path / "bundles/1/names.json")["units"][2]["zones"] == ["south"]
    assert not is_current(tmp_path / "bundles/1")


@pytest.mark.parametrize("in_folder", ["replacement", "revoked", "none"])
def test_a_relay_that_was_replaced_after_the_backup_gets_its_new_zone(lone_console: LiveNode, provision: Cli, cli: Cli,
                                                                      tmp_path: Path, in_folder: str) -> None:
    folder, roster = tmp_path / "bundles", "id,role,zone\n1,console,\n3,relay,{}\n"
    provision(roster.format("south"))
    backup = (folder / "mesh.json").read_text()
    shutil.copytree(folder / "3", tmp_path / "revoked")
    cli("revoke", 3, "--data", lone_console.data, "--timeout", PATIENCE_S)
    assert provision(roster.format("east"), "--rename")["to_install_again"] == [1]
    provision(roster.format("east"), "--replace", 3)
    shutil.move(folder / "3", tmp_path / "replacement")
    if in_folder != "none":
        shutil.copytree(tmp_path / in_folder, folder / "3")
    (folder / "mesh.json").write_text(backup)
    cli("revoke", "--update-register", "--data", lone_console.data)
    assert provision(roster.format("north"), "--rename")["to_install_again"] == [1, 3]
    assert read(folder / "3/names.json")["units"][0]["zones"] == ["north"]
    assert read(folder / "3/node.json")["credentials"] == read(tmp_path / "replacement/node.json")["credentials"]


def test_a_console_that_is_written_anew_brings_no_order_against_another(bundles: Path, provision: Cli, cli: Cli,
                                                                        tmp_path: Path) -> None:
    provision(ROSTER, "--replace", 2)
    shutil.move(bundles / "2", tmp_path / "spare")
    (tmp_path / "roster.csv").write_text(MOVED)
    assert "bundles of 2 are for the units that replace" in cli("provision", "roster.csv", "--rename").stdout
    orders = read(bundles / "1/node.json")["orders"]
    assert (orders["count"], orders["open"]) == (0, [])
    assert read(bundles / "2/node.json") == read(tmp_path / "spare/node.json")


def test_a_console_from_a_restored_register_leaves_the_new_key_to_revoke(bundles: Path, provision: Cli) -> None:
    (bundles / "names.json").unlink()
    provision("id,role\n2,console\n", "--replace", 2)
    assert len(read(bundles / "2/node.json")["orders"]["open"]) == 1


def test_a_replacement_names_the_earlier_orders_that_it_brings(bundles: Path, provision: Cli, cli: Cli) -> None:
    provision(ROSTER, "--replace", 2)
    assert "also bring the earlier orders against 2." in cli("provision", "roster.csv", "--replace", 1).stdout


def test_a_console_that_is_written_anew_keeps_the_pair_keys_of_all_but_the_voided(bundles: Path, provision: Cli,
                                                                                  tmp_path: Path) -> None:
    first = dict(read(tmp_path / "1/node.json")["credentials"]["pairs"])
    provision(ROSTER + "4,console,,\n", "--replace", 2)
    pairs = dict(read(bundles / "1/node.json")["credentials"]["pairs"])
    assert [pairs.get(node) == key for node, key in sorted(first.items())] == [True, False, True]
    assert len(pairs) == 3


def test_an_old_folder_lists_no_void_bundle_for_a_console_that_was_replaced_since(
        lone_console: LiveNode, provision: Cli, cli: Cli, tmp_path: Path) -> None:
    roster = "id,role\n1,console\n2,console\n"
    provision(roster)
    shutil.copytree(tmp_path / "bundles", tmp_path / "backup")
    provision(roster, "--replace", 2)
    cli("revoke", "--data", lone_console.data, "--timeout", PATIENCE_S)
    cli("revoke", "--update-register", "--register", "backup", "--data", lone_console.data)
    assert 2 in provision(roster, "--out", "backup", "--rename")["to_install_again"]
    assert read(tmp_path / "backup/2/node.json")["credentials"] == read(tmp_path / "bundles/2/node.json")["credentials"]


def test_a_consoles_old_bundle_is_not_installed_over_its_replacement(bundles: Path, provision: Cli, cli: Cli) -> None:
    provision(ROSTER, "--replace", 2)
    cli("install", "bundles/2", "--to", "unit")
    assert "were revoked" in cli("install", "2", "--to", "unit", code=2).stderr


@pytest.mark.parametrize("file", ["api-token", "read-token", "names.json"])
def test_another_nodes_bundle_keeps_the_old_one_though_that_is_damaged(bundles: Path, cli: Cli, tmp_path: Path,
                                                                       file: str) -> None:
    cli("install", "3", "--to", "unit")
    (tmp_path / "unit" / file).write_bytes(bytes(20))
    kept = cli("install", "2", "--to", "unit", "--json")["previous_bundle"]
    assert kept and read(Path(kept) / "node.json") == read(tmp_path / "3/node.json")
    cli("install", kept, "--to", "other", code=2 if file == "names.json" else 0)


def test_a_console_that_was_made_a_relay_stays_one_when_the_register_is_updated(
        lone_console: LiveNode, provision: Cli, cli: Cli, tmp_path: Path) -> None:
    register, roster = tmp_path / "bundles/mesh.json", "id,role\n1,console\n2,relay\n3,{}\n"
    provision(roster.format("console"))
    provision(roster.format("relay"), "--replace", 3)
    backup = register.read_text()
    cli("revoke", 2, "--data", lone_console.data, "--timeout", PATIENCE_S)
    register.write_text(backup)
    cli("revoke", "--update-register", "--data", lone_console.data)
    assert read(register)["nodes"]["console"] == [1]


def test_a_replacement_that_was_never_saved_is_taken_back(bundles: Path, provision: Cli, cli: Cli,
                                                          tmp_path: Path) -> None:
    (bundles / "names.json").unlink()
    (bundles / "names.json/obstacle").mkdir(parents=True)
    (tmp_path / "roster.csv").write_text(MOVED)
    cli("provision", "roster.csv", "--replace", 2, "--rename", code=5)
    assert read(bundles / "2/node.json")["orders"]["open"]
    shutil.rmtree(bundles / "names.json")
    assert provision(MOVED, "--rename")["to_install_again"] == [1, 2, 3]
    for node in "123":
        assert read(bundles / node / "node.json") == read(tmp_path / node / "node.json")


@pytest.mark.parametrize("damaged", ["names.json", "node.json", "read-token", "api-token"])
@pytest.mark.parametrize("has_list", [True, False])
def test_mending_a_bundle_brings_no_changed_token_back(bundles: Path, cli: Cli, tmp_path: Path, damaged: str,
                                                       has_list: bool) -> None:
    token = tmp_path / "unit/api-token"
    cli("install", "1", "--to", "unit")
    leaked = token.read_text()
    token.write_text("changed\n")
    if not has_list:
        (tmp_path / "unit/past-tokens.json").unlink()
    (tmp_path / "unit" / damaged).write_text("")
    assert "its own tokens" in cli("install", "1", "--to", "unit").stderr
    assert token.read_text() not in ("", leaked)
    assert damaged == "api-token" or token.read_text() == "changed\n"


def test_a_successor_is_not_taken_for_one_with_other_settings(lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    lone_console.send(b"old", wait="delivered")
    (tmp_path / "roster.csv").write_text(ROSTER)
    (tmp_path / "moved.csv").write_text(MOVED)
    words = ("--out", "heirs", "--data", lone_console.data, "--abandon-mesh", lone_console.status()["mesh"])
    made = cli("successor", "roster.csv", *words, "--json")
    for other in (["roster.csv", "--not-founders", 3], ["roster.csv", "--require-proof"], ["moved.csv"]):
        assert "not an empty folder" in cli("successor", *other, *words, code=2).stderr
    assert cli("successor", "roster.csv", *words, "--json") == made
