"""Code 0 from `provision` means that each zone awaits its gates, and from `revoke` that the unit is out."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest
from live_mesh import LiveMesh, LiveNode, eventually
from test_roster_changes import MACED, Cli, Field, field, reached

__all__ = ["field"]

NORTH = "id,role,zone\n2,relay,north\n3,relay,north\n"
NO_TOPIC = "measure"  # a sensor takes no "close"


def awaited_in_north(console: LiveNode, text: str = "close") -> list[int]:
    return [receipt["target"] for receipt in console.send(text, targets="zone:north")["receipts"]]


@pytest.fixture
def change(cli: Cli, tmp_path: Path) -> Cli:
    def change(roster: str, console: LiveNode, *words: object, code: int = 0) -> Any:
        (tmp_path / "site.csv").write_text(roster)
        return cli("provision", "site.csv", "--rename", "--data", console.data, *words, code=code)

    return change


def test_a_roster_without_zones_keeps_a_relays_kind(lone_console: LiveNode, change: Cli) -> None:
    change("id,role,kind,zone\n2,relay,relay,north\n3,relay,relay,\n", lone_console)
    change("id,role,kind,name\n1,console,console,\n2,relay,relay,mast\n3,relay,relay,\n", lone_console)
    assert [unit["kind"] for unit in lone_console.call("GET", "/v1/roster").lines] == [None, "relay", None]


@pytest.mark.parametrize("rows", ["2,relay,a,Level -1,\n3,relay,b,Level 1,\n", "2,relay,Gate 2, west,north,\n"])
def test_a_roster_that_reads_two_ways_is_refused(lone_console: LiveNode, change: Cli, rows: str) -> None:
    assert "line 2" in change("id,role,name,zone,notes\n" + rows, lone_console, code=2).stderr


def test_no_bundle_is_written_for_a_gate_that_its_zone_does_not_await(
    lone_console: LiveNode, cli: Cli, tmp_path: Path
) -> None:
    (tmp_path / "site.csv").write_text(NORTH)
    register = (tmp_path / "bundles/mesh.json").read_text()
    assert "confirmed without them" in cli("provision", "site.csv", code=2).stderr
    assert not (tmp_path / "bundles/2").exists() and (tmp_path / "bundles/mesh.json").read_text() == register


def test_a_retired_id_that_is_replaced_is_awaited_in_its_zone(lone_console: LiveNode, change: Cli, cli: Cli) -> None:
    change(NORTH, lone_console)
    change(NORTH, lone_console, "--retire", 2)
    cli("provision", "site.csv", "--replace", 2, code=2)
    change(NORTH, lone_console, "--replace", 2)
    assert awaited_in_north(lone_console) == [2, 3]
    assert cli("provision", "site.csv", "--json")["pending"] == []


def test_a_retired_id_that_was_replaced_with_no_console_is_pending(
        lone_console: LiveNode, change: Cli, cli: Cli) -> None:
    sensors = "id,kind,zone\n2,sensor,north\n3,sensor,north\n"
    change(sensors, lone_console)
    change(sensors, lone_console, "--retire", 2)
    assert cli("provision", "site.csv", "--replace", 2, "--json", code=4)["pending"] == [2]
    change(sensors, lone_console)
    assert awaited_in_north(lone_console, NO_TOPIC) == [2, 3]


@pytest.mark.parametrize("used", [["unit", "spare"], ["spare"]])
def test_a_retired_ids_spare_is_not_enrolled_in_its_place(field: Field, used: list[str]) -> None:
    field.rows[field.gate.id] = "sensor,east-gate,north"  # no gate gets its zone back with no console
    field.change("--rename")
    field.change("--retire", field.gate.id)
    bundle = field.folder / str(field.gate.id)
    for name in "unit", "spare":
        field.provision("--replace", field.gate.id, code=4)
        shutil.copytree(bundle, field.mesh.folder / name)
    assert field.change()["pending"] == []
    assert len(field.base.send(NO_TOPIC, targets="zone:north")["receipts"]) == 2
    for name in used:
        field.gate.kill()
        shutil.copytree(field.mesh.folder / name, bundle, dirs_exist_ok=True)
        field.switch_on(field.gate)
        field.await_enrolment(field.gate)
        assert field.gate.id in reached(field.base, "zone:north", NO_TOPIC)
        assert reached(field.base, field.gate.id, NO_TOPIC.ljust(len(MACED), ".")) == [field.gate.id]


def test_a_retirement_ends_a_spare_that_the_register_has_forgotten(field: Field) -> None:
    backup = shutil.copytree(field.folder, field.mesh.folder / "backup")
    field.provision("--replace", field.gate.id)
    spare = shutil.copytree(field.folder / str(field.gate.id), field.mesh.folder / "spare")
    shutil.rmtree(field.folder)
    backup.rename(field.folder)
    field.change("--retire", field.gate.id)
    # As the spare would, had it come on before the key changed.
    enrolment = json.loads((spare / "node.json").read_text())["orders"]["open"][-1]
    assert field.base.call("POST", "/v1/orders", bytes.fromhex(enrolment)).status < 300
    eventually(lambda: not field.base.status()["orders"]["carrying"])
    field.base.log(field.base.send("later")["index"])
    assert field.base.call("GET", "/v1/orders").json["enrolments"] == []


def test_revoke_warns_of_a_relay_whose_replacement_has_not_been_heard(mesh: LiveMesh, cli: Cli) -> None:
    cli("provision", "nodes.csv", "--replace", mesh.relays[-1].id)
    assert "STILL IN" in cli("revoke", "--data", mesh.consoles[0].data, code=1).stdout


def test_a_cut_off_console_does_not_call_the_register_complete(mesh: LiveMesh, cli: Cli) -> None:
    console = mesh.consoles[0]
    eventually(lambda: console.status()["caught_up"])
    for node in mesh.nodes[1:]:
        node.stop()
    eventually(lambda: console.status()["evidence_age_s"] > 60)
    assert "MAY LACK" in cli("revoke", "--update-register", "--data", console.data, "--timeout", 1, code=4).stderr


def test_revoke_refuses_a_name_that_an_unfinished_rename_moves(mesh: LiveMesh, change: Cli, cli: Cli) -> None:
    console = mesh.consoles[0]
    change("id,role,name\n3,relay,east\n4,relay,west\n", console)
    for node in mesh.nodes[1:]:
        node.stop()
    swap = change("id,role,name\n3,relay,west\n4,relay,east\n", console, "--timeout", 1, code=4)
    assert "not yet in force" in swap.stderr
    assert "give an id" in cli("revoke", "east", "--data", console.data, "--timeout", 1, code=2).stderr


@pytest.mark.parametrize("unit", [4, 7])
def test_a_retired_id_comes_back_as_its_row_has_it(field: Field, unit: int) -> None:
    field.change("--retire", unit)
    field.rows[unit] = "gate,far-gate,west"
    field.provision(code=2)
    field.provision("--replace", unit, code=2)
    assert field.change("--replace", unit)["not_renamed"] == []
    for targets in ("zone:west", "far-gate", "zone:north"):
        awaited = [receipt["target"] for receipt in field.base.send("close", targets=targets)["receipts"]]
        assert (unit in awaited) == (targets != "zone:north")
    field.rows[unit] = "gate,far-gate,north"
    assert field.change()["not_renamed"] == [unit]
