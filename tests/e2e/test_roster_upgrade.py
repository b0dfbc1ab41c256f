"""A mesh whose roster release 2.0.0 had changed by carrying bundles around is upgraded as the changelog says.

Its keys and tokens have only ever served this test.
To make it again: /usr/bin/python3 tests/e2e/test_roster_upgrade.py PROGRAM-2.0.0
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import LiveMesh, LiveNode, eventually
from test_roster_changes import MACED, Cli, Field, has_alarm, reached
from test_upgrades import without_owner

KEPT = Path(__file__).parent / "kept_roster.tar.xz"
ROWS = {1: "console,base,", 2: "console,truck,", 3: "console,post,", 4: "gate,east-gate,north",
        5: "gate,west-gate,south", 6: "siren,siren,north", 7: "relay,,", 8: "gate,new-gate,north"}
READ = ("hash", "verdict", "targets", "authenticated")


def own_entries(node: LiveNode, last: int) -> list[list[Any]]:
    return [[entry[name] for name in READ] for entry in node.log(last) if entry["targets"] == [node.id]]


def change_by_hand(field: Field) -> None:
    """Siren 6 never gets the bundle that moves it, and console 3 has a spare that is never used."""
    def install_again(*nodes: LiveNode) -> None:
        for node in nodes:
            node.stop()
            field.cli("install", f"bundles/{node.id}", "--to", node.bundle)
            node.start()
            eventually(lambda: node.status()["caught_up"])

    field.found()
    shutil.copy(field.folder / "mesh.json", field.mesh.folder / "backup.json")
    reached(field.base, "zone:north", "open")
    field.rows = ROWS
    field.provision("--rename")
    install_again(field.base, field.truck, field.other)
    for node in field.new, field.late_console:
        field.switch_on(node)
    reached(field.late_console, "new-gate", MACED)
    field.revoke(4)
    for node in field.gate, field.truck:
        node.kill()
        shutil.rmtree(node.bundle.parent)
        field.provision("--replace", node.id)
        field.switch_on(node)
        reached(field.truck, "east-gate", MACED)
    eventually(lambda: all(node.status()["orders"]["key"] == 3 for node in field.mesh.nodes[:8]))
    last = field.base.send("close", targets="zone:north")["index"]
    readings = {node.id: own_entries(node, last) for node in field.mesh.relays[:5]}
    (field.mesh.folder / "record.json").write_text(json.dumps({"last": last, "readings": readings}))
    for node in field.mesh.nodes[:8]:
        node.stop()
    shutil.copytree(field.folder, field.mesh.folder / "with-spare")
    field.provision("--replace", 3, "--out", "with-spare")


@pytest.fixture
def field(make_mesh: Callable[..., LiveMesh], cli: Cli, tmp_path: Path) -> Field:
    made = Field(make_mesh(consoles=3, relays=6), cli)
    shutil.rmtree(made.folder)
    shutil.unpack_archive(KEPT, tmp_path)
    made.rows, made.units_made = dict(ROWS), 100
    for node in made.mesh.nodes[:8]:
        [unit] = tmp_path.glob(f"units/{node.id}-*")
        node.bundle, node.data = unit / "bundle", unit / "data"
    return made


def start(field: Field, to_install: list[int]) -> None:
    for node in field.mesh.nodes[:8]:
        if node.id in to_install:
            field.cli("install", f"bundles/{node.id}", "--to", node.bundle)
        node.start()


def test_the_upgrade_keeps_every_reading_and_ends_the_disagreement(field: Field, tmp_path: Path) -> None:
    record, token = json.loads((tmp_path / "record.json").read_text()), field.base.token
    to_install = field.provision()["to_install_again"]
    assert to_install == [1, 3]
    start(field, to_install)
    eventually(lambda: has_alarm(field.base, "--rename"))
    assert field.change("--rename")["renamed"] == list(ROWS) and field.base.token == token
    for console in field.mesh.consoles:
        assert reached(console, "zone:north") == [4, 6, 8]
        assert reached(console, "east-gate,new-gate", MACED) == [4, 8]
        assert not has_alarm(console, "--rename")
    for node in field.mesh.relays[:5]:
        assert own_entries(node, record["last"]) == record["readings"][str(node.id)]

    field.rows[9] = "sensor,,north"
    field.new.kill()
    field.provision("--replace", 8, code=4)
    for node in field.new, field.newer:
        field.switch_on(node)
        field.await_enrolment(node)
    field.revoke("siren")
    field.change("--retire", 6)
    assert reached(field.base, "zone:north") == [4, 8, 9]


def test_a_console_finishes_the_replacement_that_the_register_has_as_open(field: Field) -> None:
    def withholds_keys() -> Any:
        return json.loads((field.folder / "mesh.json").read_text())["renews_consoles"]

    start(field, field.provision()["to_install_again"])
    assert withholds_keys()
    field.change("--rename")
    assert not withholds_keys()


def test_a_spare_of_that_release_is_listed_for_no_running_console_and_shuts_none_out(field: Field,
                                                                                     tmp_path: Path) -> None:
    shutil.rmtree(field.folder)
    (tmp_path / "with-spare").rename(field.folder)
    answer = field.provision("--replace", 2)
    assert 3 not in answer["to_install_again"]
    start(field, answer["to_install_again"] + [2])
    assert reached(field.truck, 5) == reached(field.late_console, 5) == [5]
    assert "order against 3" in field.change("--rename", code=2)["error"]


def test_a_backup_of_that_release_takes_no_label_away_and_revokes_nobody_by_name(field: Field, tmp_path: Path) -> None:
    shutil.rmtree(field.folder)
    field.folder.mkdir()
    shutil.copy(tmp_path / "backup.json", field.folder / "mesh.json")
    start(field, [])
    eventually(lambda: field.base.status()["caught_up"])
    field.revoke("--update-register")
    assert "give an id" in field.revoke("siren", code=2)["error"]
    del field.rows[8]
    assert "node 8" in field.change("--rename", code=2)["error"]
    field.rows = ROWS
    assert 1 in field.change("--rename")["to_install_again"]
    field.base.stop()
    field.cli("install", "bundles/1", "--to", field.base.bundle)
    field.base.start()
    assert reached(field.base, "zone:north") == [4, 6, 8]


def upgrade_and_swap(field: Field, unit: LiveNode) -> tuple[int, list[Any]]:
    """Gives the index at which the roster entered the log, and the new unit's inbox."""
    start(field, field.provision()["to_install_again"])
    eventually(lambda: field.base.status()["caught_up"])
    restated = field.change("--rename")["index"]
    unit.kill()
    field.provision("--replace", unit.id)
    field.switch_on(unit)
    field.await_enrolment(unit)
    eventually(lambda: unit.call("GET", "/v1/inbox").status == 200)
    return restated, unit.call("GET", "/v1/inbox").lines


def test_a_swapped_gate_is_told_that_commands_to_its_former_zone_may_have_passed_it_by(field: Field) -> None:
    restated, inbox = upgrade_and_swap(field, field.other)
    assert inbox[-1]["newest_off_roster"] == restated


def test_a_swapped_gate_cannot_tell_whether_its_zones_close_from_before_the_upgrade_is_its_own(field: Field,
                                                                                               tmp_path: Path) -> None:
    _, inbox = upgrade_and_swap(field, field.gate)
    last = json.loads((tmp_path / "record.json").read_text())["last"]
    assert field.gate.log(1, start=last)[0]["verdict"] == "unknown"
    assert inbox[-1]["newest_off_roster"] >= last


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        program = Path(sys.argv[1]).resolve()

        def run(*words: object, code: int = 0) -> Any:
            printed = subprocess.check_output([program, *map(str, words)], cwd=scratch)
            return json.loads(printed) if "--json" in words else printed

        with contextlib.closing(LiveMesh(program, Path(scratch), consoles=3, relays=6)) as mesh:
            mesh.start_medium()
            change_by_hand(Field(mesh, run))
        with tarfile.open(KEPT, "w:xz") as archive:
            for part in ("bundles", "with-spare", "units", "backup.json", "record.json"):
                archive.add(Path(scratch) / part, part, filter=without_owner)
