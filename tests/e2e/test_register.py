"""Old copies of the register, repeated commands, and bundles that are installed again."""

import fcntl
import json
import os
import shutil
import sqlite3
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_proofs import edit_document

Cli = Callable[..., Any]
KEPT = Path(__file__).parent / "kept_folders"
ROSTER = "id,role,name,zone\n1,console,base,\n2,relay,Cañada gate,south\n3,relay,,\n"


def read(path: Path) -> Any:
    return json.loads(path.read_text())


@pytest.fixture
def bundles(cli: Cli, tmp_path: Path) -> Path:
    """A mesh that never runs, whose console is installed in `unit`."""
    (tmp_path / "roster.csv").write_text(ROSTER)
    cli("provision", "roster.csv")
    cli("install", "bundles/1", "--to", "unit")
    return tmp_path / "bundles"


@pytest.fixture
def revoke(lone_console: LiveNode, cli: Cli, tmp_path: Path) -> Cli:
    """Through a console that has founded its mesh alone. Console 2 and relay 3 never start."""
    (tmp_path / "roster.csv").write_text("id,role\n1,console\n2,console\n3,relay\n")
    cli("provision", "roster.csv")

    def run(*words: object, code: int = 0, timeout: float = PATIENCE_S) -> Any:
        return cli("revoke", *words, "--data", lone_console.data, "--timeout", timeout, code=code)

    return run


def voided(console: LiveNode) -> list[list[int]]:
    return [order["voided"] for order in console.call("GET", "/v1/orders").json["orders"] if order["voided"]]


def wrap_keys(credentials: Any) -> set[str]:
    return {credentials["own"], *credentials["generation_keys"]}


def test_a_backup_that_misses_a_replacement_still_revokes_it(revoke: Cli, lone_console: LiveNode, cli: Cli,
                                                             tmp_path: Path) -> None:
    register = tmp_path / "bundles/mesh.json"
    revoke(3)
    backup = register.read_text()
    cli("provision", "roster.csv", "--replace", 3)
    register.write_text(backup)
    revoke(3)
    assert voided(lone_console) == [[3], [3]]


def test_the_recipe_on_an_old_copy_ends_well_only_once_the_thief_is_out(revoke: Cli, lone_console: LiveNode, cli: Cli,
                                                                        tmp_path: Path) -> None:
    register = tmp_path / "bundles/mesh.json"
    backup = register.read_text()
    cli("provision", "roster.csv", "--replace", 2)
    stolen = read(tmp_path / "bundles/2/node.json")["credentials"]
    revoke(2)
    register.write_text(backup)
    assert "old copy" in revoke(2, code=2).stderr
    revoke("--update-register")
    cli("provision", "roster.csv", "--replace", 2)
    again = read(tmp_path / "bundles/2/node.json")["credentials"]
    assert again["signing"] != stolen["signing"] and not wrap_keys(again) & wrap_keys(stolen)
    assert voided(lone_console) == [[2]]


def test_a_revocation_shuts_out_a_spare_that_a_restored_register_knows_nothing_of(
        revoke: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    register = tmp_path / "bundles/mesh.json"
    revoke(2)
    backup, key = register.read_text(), lone_console.status()["orders"]["key"]
    cli("provision", "roster.csv", "--replace", 2)
    lost = read(tmp_path / "bundles/2/node.json")["credentials"]
    register.write_text(backup)
    revoke(2)
    cli("provision", "roster.csv", "--replace", 2)
    assert not wrap_keys(read(tmp_path / "bundles/2/node.json")["credentials"]) & wrap_keys(lost)
    assert lone_console.status()["orders"]["key"] > key


def test_the_recipes_bundle_is_installed_over_one_with_more_orders_that_the_mesh_never_took(
        revoke: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    register = tmp_path / "bundles/mesh.json"
    backup = register.read_text()
    revoke(3)
    register.write_text(backup)
    for _ in range(4):
        cli("provision", "roster.csv", "--replace", 2)
    cli("install", "bundles/2", "--to", "unit")
    revoke("--update-register")
    cli("provision", "roster.csv", "--replace", 2)
    cli("install", "bundles/2", "--to", "unit")
    assert read(tmp_path / "unit/node.json") == read(tmp_path / "bundles/2/node.json")


def test_a_repeat_resumes_its_order_and_spares_a_replacement(revoke: Cli, lone_console: LiveNode, cli: Cli) -> None:
    first = revoke("--new-key", "--json", code=4, timeout=0)["orders"]
    assert revoke("--new-key", "--json")["orders"] == first
    revoke(3, code=4, timeout=0)
    cli("provision", "roster.csv", "--replace", 3)
    assert "STILL WORKS" in revoke(3, code=1).stdout
    assert voided(lone_console) == [[3]]


def test_a_copy_of_the_whole_folder_takes_no_later_theft_for_a_repeat(revoke: Cli, lone_console: LiveNode, cli: Cli,
                                                                      tmp_path: Path) -> None:
    revoke(3, code=4, timeout=0)
    shutil.copytree(tmp_path / "bundles", tmp_path / "backup")
    revoke(3)
    cli("provision", "roster.csv", "--replace", 3)
    revoke(3, "--register", "backup")
    assert voided(lone_console) == [[3], [3]]


@pytest.mark.parametrize("has_order", [False, True])
def test_a_register_that_is_put_back_beside_a_note_takes_no_later_theft_for_a_repeat(
        revoke: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path, has_order: bool) -> None:
    register = tmp_path / "bundles/mesh.json"
    before = register.read_text()
    revoke(3, code=4, timeout=0)
    backup = register.read_text() if has_order else before
    shutil.copytree(register.parent, tmp_path / "elsewhere")
    revoke("--register", "elsewhere")  # so that the note stays
    cli("provision", "roster.csv", "--replace", 3)
    register.write_text(backup)
    if not has_order:
        revoke("--update-register")
    revoke(3)
    assert voided(lone_console) == [[3], [3]]


def test_an_old_register_revokes_nobody_by_name(revoke: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    def name(second: str, third: str) -> None:
        (tmp_path / "roster.csv").write_text(f"id,role,name\n1,console,\n2,console,{second}\n3,relay,{third}\n")
        cli("provision", "roster.csv", "--rename", "--data", lone_console.data)

    register = tmp_path / "bundles/mesh.json"
    name("gate", "spare")
    backup = register.read_text()
    name("ridge", "gate")
    register.write_text(backup)
    assert "old copy" in revoke("gate", code=2).stderr
    (tmp_path / "more.csv").write_text("id,kind,zone\n4,sensor,north\n")
    cli("provision", "more.csv", code=4)
    assert "old copy" in revoke("gate", code=2).stderr
    revoke("--update-register")
    revoke("gate")
    assert voided(lone_console) == [[3]]


def test_a_revocation_that_the_mesh_has_lost_is_sent_again(revoke: Cli, lone_console: LiveNode, tmp_path: Path) -> None:
    console = lone_console
    console.stop()
    shutil.copytree(console.data, tmp_path / "before")
    console.start()
    revoke(3)
    console.stop()
    console.data = tmp_path / "before"
    console.start()
    eventually(lambda: console.status()["caught_up"])
    assert "STILL IN" in revoke("--update-register").stdout
    revoke()
    assert voided(console) == [[3]] and console.status()["orders"]["key"] > 0


def test_a_console_that_has_signed_off_is_given_no_order(mesh: LiveMesh, cli: Cli) -> None:
    cli("sign-off", "--data", mesh.consoles[1].data, "--timeout", PATIENCE_S)
    assert "signed off" in cli("revoke", 7, "--data", mesh.consoles[1].data, "--timeout", 0, code=2).stderr


def test_a_writer_waits_for_the_one_before_it_and_builds_on_its_register(bundles: Path, emberline: Path, cli: Cli,
                                                                         tmp_path: Path) -> None:
    shutil.copytree(bundles, tmp_path / "other")
    for name, row in [("first.csv", "4,console"), ("second.csv", "5,relay")]:
        (tmp_path / name).write_text(f"id,role\n{row}\n")
    cli("provision", "first.csv", "--out", "other")
    lock = os.open(bundles, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with subprocess.Popen([emberline, "provision", "second.csv"], cwd=tmp_path) as second:
        with pytest.raises(subprocess.TimeoutExpired):
            second.wait(1)
        shutil.copy(tmp_path / "other/mesh.json", bundles)
        os.close(lock)
    assert read(bundles / "mesh.json")["nodes"] == {"console": [1, 4], "relay": [2, 3, 5]}


def test_earlier_releases_refuse_these_files_and_have_another_number(bundles: Path, cli: Cli) -> None:
    earlier = read(KEPT / "format-3/register/mesh.json")["format"]
    assert read(bundles / "mesh.json")["format"] > earlier and read(bundles / "1/node.json")["format"] > earlier
    assert not cli("--version").stdout.startswith("emberline 1.")
    edit_document(bundles / "mesh.json", lambda document: document.update(format=document["format"] + 1))
    assert "later release" in cli("provision", "roster.csv", code=2).stderr


def test_a_backup_from_before_the_authority_leads_to_no_second_one(lone_console: LiveNode, cli: Cli,
                                                                   tmp_path: Path) -> None:
    cli("install", "bundles/1", "--to", "unit")
    edit_document(tmp_path / "bundles/mesh.json", lambda document: document.pop("authority"))
    assert "a copy from before" in cli("revoke", "--data", lone_console.data, code=2).stderr
    assert "a copy from before" in cli("provision", "nodes.csv", "--add-authority", code=2).stderr
    shutil.rmtree(lone_console.bundle)
    cli("provision", "nodes.csv", "--add-authority")
    assert "lacks the authority key" in cli("install", "bundles/1", "--to", "unit", code=2).stderr


@pytest.mark.parametrize("name", ["api-token", "read-token"])
@pytest.mark.parametrize("has_list", [True, False])
def test_an_installation_never_brings_a_changed_token_back(bundles: Path, cli: Cli, tmp_path: Path, name: str,
                                                           has_list: bool) -> None:
    token = tmp_path / "unit" / name
    if not has_list:
        (tmp_path / "unit/past-tokens.json").unlink(missing_ok=True)
    token.write_text("changed\n")
    for source in ("bundles/1", "bundles/2", "bundles/1"):
        cli("install", source, "--to", "unit")
        assert (token.read_text() == "changed\n") == (source == "bundles/1")
    (bundles / "1" / name).write_text("changed in the folder\n")
    cli("install", "bundles/1", "--to", "unit")
    assert token.read_text() == "changed in the folder\n"


def test_a_copy_is_installed_rightly_or_refused_with_its_cause(bundles: Path, cli: Cli, tmp_path: Path) -> None:
    source = bundles / "2"
    token = (source / "api-token").read_text()
    for file in source.iterdir():
        file.write_text(file.read_text(), encoding="utf-8-sig", newline="\r\n")
    for name, content, cause in [("api-token", token.encode("utf-16"), "UTF-8"), ("founder-entry", b"", "damaged"),
                                 ("names.json", None, "lacks its names.json")]:
        sound = (source / name).read_bytes()
        (source / name).unlink() if content is None else (source / name).write_bytes(content)
        assert cause in cli("install", source, "--to", "gate", code=2).stderr
        (source / name).write_bytes(sound)
    assert cli("install", source, "--to", "gate", "--json")["founder_entry"]
    assert (tmp_path / "gate/api-token").read_text() == token


def test_a_name_that_cannot_be_read_erases_none(lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    words = ("provision", "roster.csv", "--rename", "--data", lone_console.data)
    (tmp_path / "roster.csv").write_text("id,role,name\n1,console,Cañada post")
    assert cli(*words, "--json")["renamed"] == [1]
    (tmp_path / "roster.csv").write_text("id,role,name\n1,console,Cañada post", encoding="cp1252")
    assert "line 2" in cli(*words, code=2).stderr
    (tmp_path / "roster.csv").write_text("id,role,name\n1,console,12")
    assert cli(*words, "--json")["renamed"] == [] and lone_console.status()["name"] == "Cañada post"


def test_a_small_grid_in_feet_is_not_taken_for_metres(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "site.csv").write_text("id,role,x,y\n1,console,0,0\n2,relay,1000,0\n")
    assert "feet" in cli("plan", "site.csv", code=2).stderr


def test_founders_are_not_replaced_before_their_mesh_may_have_begun(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "roster.csv").write_text(ROSTER)
    cli("provision", "roster.csv")
    assert "could never begin" in cli("provision", "roster.csv", "--replace", "2,3", code=2).stderr
    assert (tmp_path / "bundles/2/founder-entry").exists()


def test_founders_are_not_replaced_one_by_one_before_their_mesh_may_have_begun(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "roster.csv").write_text(ROSTER)
    cli("provision", "roster.csv")
    cli("provision", "roster.csv", "--replace", 2)
    cli("provision", "roster.csv", "--replace", 2)
    assert "could never begin" in cli("provision", "roster.csv", "--replace", 3, code=2).stderr

    for entry in tmp_path.glob("bundles/*/founder-entry"):  # as it advises, where copies were installed
        entry.unlink()
    cli("provision", "roster.csv", "--replace", 3)


def test_a_name_that_begins_like_an_address_is_a_name(lone_console: LiveNode) -> None:
    port = lone_console.address[1]
    for name in ("127.0.0.1.other.example", "192.0.2.1-other.example"):
        headers = {"Host": f"{name}:{port}", "Origin": f"http://{name}:{port}"}
        assert lone_console.call("GET", "/v1/status", headers=headers).refusal == (403, "other_host")


def test_a_successor_of_a_running_node_keeps_its_slowdown(make_mesh: Callable[..., LiveMesh], cli: Cli,
                                                          tmp_path: Path) -> None:
    mesh = make_mesh(consoles=1, relays=0)
    [console] = mesh.consoles
    cli("provision", "nodes.csv", "--out", "slow", "--slowdown", 2)
    console.bundle = tmp_path / "slow/1"
    mesh.start()
    console.send(b"old", wait="delivered")
    cli("successor", "nodes.csv", "--out", "heirs", "--data", console.data, "--abandon-mesh", console.status()["mesh"])
    assert read(tmp_path / "heirs/mesh.json").get("slowdown") == 2


def test_nobody_is_revoked_unasked_while_the_console_lacks_an_entry(lone_console: LiveNode, cli: Cli,
                                                                    tmp_path: Path) -> None:
    console = lone_console
    for text in (b"first", b"the second", b"third"):
        console.send(text, wait="delivered")
    (tmp_path / "more.csv").write_text("id,role\n2,relay\n")
    cli("provision", "more.csv")
    console.stop()
    with sqlite3.connect(console.data / "node.db") as database:
        database.execute("DELETE FROM entries WHERE rowid = 2")
    database.close()
    console.start()
    eventually(lambda: console.status()["entries_missing"])

    assert "--despite-gap" in cli("revoke", 2, "--data", console.data, "--timeout", 0, code=4).stderr
    assert read(tmp_path / "bundles/mesh.json")["orders"]["signed"] == []


def test_a_successor_gives_up_no_entry_unasked_that_its_node_knows_of(mesh: LiveMesh, cli: Cli) -> None:
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(1, console.send(b"saved")["index"])
    relay.set_disk_full(True)
    console.send(b"only heard")
    eventually(lambda: relay.status()["newest_index"] == 2 and relay.status()["disk_failing"])
    words = ("successor", "nodes.csv", "--out", "heirs", "--data", relay.data, "--abandon-mesh", relay.status()["mesh"])
    assert "ENTRIES 2 TO 2 WOULD BE LOST" in cli(*words, code=1).stderr
    assert cli(*words, "--lose-through", 2, "--json")["entries"] == 1


@pytest.mark.parametrize("config", ["sound", "damaged", "missing"])
def test_a_successor_is_not_installed_unasked_on_a_unit_with_a_longer_log(mesh: LiveMesh, cli: Cli, tmp_path: Path,
                                                                          config: str) -> None:
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(1, console.send(b"heard", wait="delivered")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send(b"never heard", wait="delivered")
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
        "--abandon-mesh", old_mesh)
    for node in (console, relay):
        shutil.copytree(node.bundle, tmp_path / f"unit-{node.id}/bundle")
        (tmp_path / f"unit-{node.id}/data").symlink_to(node.data)
        if config == "damaged":
            (tmp_path / f"unit-{node.id}/bundle/node.json").write_text("{")
        elif config == "missing":
            shutil.rmtree(tmp_path / f"unit-{node.id}/bundle")

    def install(node: LiveNode, code: int = 0) -> str:
        return cli("install", f"heirs/{node.id}", "--to", f"unit-{node.id}/bundle", code=code).stderr

    install(relay)
    assert not list(relay.data.iterdir()) and Path(f"{relay.data}-{old_mesh}-{relay.id}/node.db").exists()
    assert "cannot tell" in install(console, code=2)
    console.stop()
    assert "ENTRIES 2 TO 2 WOULD BE LOST" in install(console, code=1)
    console.data.rename(tmp_path / "given-up")
    if config == "sound":
        assert "cannot tell" in install(console, code=2)
        console.data.mkdir()
    install(console)


def test_a_successor_is_not_installed_unasked_on_a_unit_with_a_shorter_log_of_another_history(
        lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    console = lone_console
    console.send(b"shared", wait="delivered")
    old_mesh = console.status()["mesh"]
    console.stop()
    shutil.copytree(console.data, tmp_path / "backup")
    console.start()
    console.send(b"close", wait="delivered")
    console.stop()
    shutil.copytree(console.bundle, tmp_path / "unit/bundle")
    console.data.rename(tmp_path / "unit/data")
    shutil.copytree(tmp_path / "backup", console.data)
    console.start()
    for text in (b"open", b"sound"):
        console.send(text, wait="delivered")
    cli("successor", "nodes.csv", "--out", "heirs", "--data", console.data, "--abandon-mesh", old_mesh)

    words = ("install", f"heirs/{console.id}", "--to", "unit/bundle")
    assert "ANOTHER HISTORY" in cli(*words, code=1).stderr
    (tmp_path / "heirs/inherited-log.jsonl").write_text("")
    assert "cannot tell" in cli(*words, code=2).stderr
    (tmp_path / "heirs/inherited-log.jsonl").unlink()
    assert "cannot tell" in cli(*words, code=2).stderr


def test_a_new_key_reaches_the_relays_that_an_old_register_lacks(make_mesh: Callable[..., LiveMesh], cli: Cli,
                                                                 tmp_path: Path) -> None:
    mesh = make_mesh(consoles=1, relays=4)
    [console], (lost, *later) = mesh.consoles, mesh.relays
    register = tmp_path / "bundles/mesh.json"
    shutil.rmtree(register.parent)
    (tmp_path / "first.csv").write_text("id,role\n1,console\n2,relay\n")
    cli("provision", "first.csv")
    backup = register.read_text()
    cli("install", console.bundle, "--to", "unit")
    console.bundle = tmp_path / "unit"
    cli("provision", "nodes.csv")
    register.write_text(backup)
    mesh.start()
    eventually(lambda: all(relay.status()["caught_up"] for relay in later))
    key = cli("revoke", lost.id, "--data", console.data, "--timeout", PATIENCE_S, "--json")["key"]
    eventually(lambda: all(relay.status()["orders"]["key"] == key for relay in later))
    cli("revoke", "--update-register", "--data", console.data)
    assert read(register)["nodes"]["relay"] == [2, 3, 4, 5]


def test_a_revocation_first_takes_the_last_sound_copy_of_an_entry(make_mesh: Callable[..., LiveMesh], cli: Cli) -> None:
    mesh = make_mesh(consoles=1, relays=2)
    [console], (relay, stolen) = mesh.consoles, mesh.relays
    mesh.start()
    # After a start the scrubber takes 256 entries in two seconds, so it is far from this one.
    for _ in range(2000):
        console.send(b"x", wait="queued")
    index = console.send(b"the only copy", wait="delivered")["index"]
    last = console.send(b"last", wait="delivered")["index"]
    for node in (console, relay):
        node.log(1, last)
        node.stop()
        with sqlite3.connect(node.data / "node.db") as database:
            assert database.execute("DELETE FROM entries WHERE instr(value, ?)", [b"the only copy"]).rowcount == 1
        database.close()
        node.start()
    cli("revoke", stolen.id, "--data", console.data, "--timeout", PATIENCE_S)
    stolen.kill()
    assert b"the only copy" in console.call("GET", "/v1/log", limit=1, **{"from": index}).body


@pytest.mark.parametrize("number", [1, 2])  # the revocation is order 1
def test_revoke_ends_well_only_on_its_own_key_and_not_on_another_with_as_great_a_number(
        revoke: Cli, lone_console: LiveNode, number: int) -> None:
    """The console is as a survivor of `go-on` that had got a key, whose order was then given up."""
    lone_console.stop()
    orders = {"count": 0, "own_since": 0, "key_number": number, "later_keys": [], "open": []}
    edit_document(lone_console.bundle / "node.json", lambda document: document.update(orders=orders))
    lone_console.start()
    assert lone_console.status()["orders"]["key"] == number
    revoke(3)
    assert lone_console.status()["orders"]["key"] > number


@pytest.mark.parametrize("changes_key_before", [False, True])
def test_an_update_gives_new_units_the_key_of_a_mesh_that_has_lost_a_revocation(
        revoke: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path, changes_key_before: bool) -> None:
    """The console is as a survivor of `go-on` that never heard of the order."""
    if changes_key_before:
        revoke("--new-key")
    key = lone_console.status()["orders"]["key"]
    assert (key > 0) == changes_key_before
    lone_console.stop()
    shutil.copytree(lone_console.data, tmp_path / "before")
    lone_console.start()
    revoke(3)
    lone_console.stop()
    shutil.rmtree(lone_console.data)
    shutil.copytree(tmp_path / "before", lone_console.data)
    lone_console.start()
    eventually(lambda: lone_console.status()["caught_up"])
    revoke("--update-register")
    (tmp_path / "more.csv").write_text("id,role\n4,console\n")
    cli("provision", "more.csv")
    assert read(tmp_path / "bundles/4/node.json")["orders"]["key_number"] == key
    revoke()
    assert [3] in voided(lone_console) and lone_console.status()["orders"]["key"] > key
