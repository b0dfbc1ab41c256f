"""`go-on` gives up what only the lost voters had, but the register still has its changes of the roster."""

import shutil
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_cursors import Split
from test_open_bugs import setting_the_scene
from test_receipts import second_unit
from test_roster_changes import Cli


def names_at(node: LiveNode) -> list[str]:
    return [unit["name"] for unit in node.call("GET", "/v1/roster").lines]


def enrolments_at(node: LiveNode) -> list[str]:
    return [one["signed"] for one in node.call("GET", "/v1/orders").json["enrolments"]]


def rename_on_the_lost_side(mesh: LiveMesh, cli: Cli) -> Split:
    split = Split(mesh, cli)
    split.part()
    roster = mesh.folder / "nodes.csv"
    roster.write_text(roster.read_text().removesuffix(",\n") + "east-gate,north\n")
    cli("provision", roster, "--rename", "--data", split.stray.data, "--json")
    assert "east-gate" in names_at(split.stray)
    return split


def go_on_at(node: LiveNode, split: Split, code: int) -> Any:
    split.mesh.swap(split.lost, split.survivors)
    ids = sorted(lost.id for lost in split.lost)
    eventually(lambda: sorted(split.console.status()["voters_missing"]) == ids)
    view = split.console.status()["view"]
    eventually(lambda: node.status()["view"] == view)
    return split.cli("go-on", "--data", node.data, "--view", view, "--gone", ",".join(map(str, ids)),
                     "--timeout", 3 * PATIENCE_S, code=code).stdout


def test_going_on_keeps_a_change_of_the_roster(mesh: LiveMesh, cli: Cli) -> None:
    split = rename_on_the_lost_side(mesh, cli)
    split.go_on()
    assert "east-gate" in names_at(split.console)


def test_at_a_relay_it_says_that_the_change_is_lacking(mesh: LiveMesh, cli: Cli) -> None:
    split = rename_on_the_lost_side(mesh, cli)
    assert "LACKS CHANGES OF THE ROSTER" in go_on_at(split.survivors[-1], split, code=4)
    cli("provision", "nodes.csv", "--rename", "--data", split.console.data)
    assert "east-gate" in names_at(split.console)


def test_it_says_that_a_revocation_is_lacking(mesh: LiveMesh, cli: Cli) -> None:
    split = Split(mesh, cli)
    split.part()
    cli("revoke", split.survivors[-1].id, "--data", split.stray.data, "--timeout", 0, code=4)
    assert "LACKS A REVOCATION" in go_on_at(split.console, split, code=4)


def test_a_zone_awaits_a_unit_that_was_added_with_no_console(mesh: LiveMesh, cli: Cli) -> None:
    split = Split(mesh, cli)
    split.part()
    (mesh.folder / "added.csv").write_text("id,role,zone\n1,console,\n99,relay,north\n")
    cli("provision", "added.csv", "--unawaited", code=4)
    split.go_on()
    assert [receipt["target"] for receipt in split.console.send(b"close", targets="zone:north")["receipts"]] == [99]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the register has not seen that spare come on")
def test_it_keeps_a_swap_that_was_made_with_no_console(mesh: LiveMesh, cli: Cli) -> None:
    with setting_the_scene():
        split = Split(mesh, cli)
        split.part()
        old = split.survivors[-1]
        old.bundle = shutil.copytree(old.bundle, mesh.folder / "old-bundle")
        cli("provision", "nodes.csv", "--replace", old.id)
        new = second_unit(mesh, old)
        new.start()
        enrolments = eventually(lambda: enrolments_at(split.stray))
        new.kill()
        split.go_on()
    assert enrolments_at(split.console) == enrolments


def test_it_keeps_a_swap_whose_new_unit_was_lost_with_the_voters(mesh: LiveMesh, cli: Cli) -> None:
    split = Split(mesh, cli)
    split.part()
    old = split.survivors[-1]
    old.bundle = shutil.copytree(old.bundle, mesh.folder / "old-bundle")
    cli("provision", "nodes.csv", "--replace", old.id)
    new = second_unit(mesh, old)
    new.start()
    enrolments = eventually(lambda: enrolments_at(split.stray))
    cli("provision", "nodes.csv", "--data", split.stray.data)
    new.kill()
    split.go_on()
    assert enrolments_at(split.console) == enrolments
