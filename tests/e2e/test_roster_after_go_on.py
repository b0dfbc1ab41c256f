"""`go-on` gives up what only the lost voters had, but the register still has its changes of the roster."""

import shutil
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_cursors import GIVEN_UP, Split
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
    return order_at(node, split, code=code).stdout


def order_at(node: LiveNode, split: Split, *options: object, code: int) -> Any:
    ids = sorted(lost.id for lost in split.lost)
    split.console.await_pause_for(ids)
    view = split.console.status()["view"]
    eventually(lambda: node.status()["view"] == view)
    return split.cli("go-on", "--data", node.data, "--view", view, "--gone", ",".join(map(str, ids)),
                     "--timeout", 3 * PATIENCE_S, *options, code=code)


def test_going_on_keeps_a_change_of_the_roster(mesh: LiveMesh, cli: Cli) -> None:
    split = rename_on_the_lost_side(mesh, cli)
    split.go_on()
    assert "east-gate" in names_at(split.console)


def test_a_relay_keeps_it_too_and_logs_it_before_any_command(mesh: LiveMesh, cli: Cli) -> None:
    split = rename_on_the_lost_side(mesh, cli)
    go_on_at(split.survivors[-1], split, code=0)
    base = split.survivors[-1].status()["history"]["began_after"]
    assert split.console.log(1, start=base + 1)[0]["verdict"] == "order"
    assert "east-gate" in names_at(split.console)


@pytest.mark.parametrize("timeout", [0, PATIENCE_S], ids=["interrupted", "finished"])
def test_a_unit_that_only_the_lost_voters_revoked_stays_out(mesh: LiveMesh, cli: Cli, timeout: int) -> None:
    split = Split(mesh, cli)
    split.part()
    relay, stolen = split.survivors[-2:]
    cli("revoke", stolen.id, "--data", split.stray.data, "--timeout", timeout, code=0 if timeout else 4)
    go_on_at(relay, split, code=0)
    secret = split.console.send(b"secret")["index"]
    assert relay.texts(secret)[-1] == "secret"
    assert split.console.call("GET", "/v1/orders").json["orders"][0]["voided"] == [stolen.id]
    assert split.console.status()["orders"]["key"] > stolen.status()["orders"]["key"]
    assert stolen.status()["newest_index"] < secret
    cli("revoke", "--data", split.console.data)


def test_go_on_says_that_a_new_incident_is_lacking(mesh: LiveMesh, cli: Cli) -> None:
    split = Split(mesh, cli)
    split.part()
    eventually(lambda: (status := split.stray.status())["pause"] is None and status["delivered"] == GIVEN_UP)
    cli("new-incident", "--data", split.stray.data, "--after", GIVEN_UP)
    assert "lacks the last `new-incident`" in go_on_at(split.console, split, code=0)


def test_a_zone_awaits_a_unit_that_was_added_with_no_console(mesh: LiveMesh, cli: Cli) -> None:
    split = Split(mesh, cli)
    split.part()
    (mesh.folder / "added.csv").write_text("id,kind,zone\n1,console,\n99,sensor,north\n")
    cli("provision", "added.csv", code=4)
    split.go_on()
    assert [receipt["target"] for receipt in split.console.send(b"ping", targets="zone:north")["receipts"]] == [99]


@pytest.mark.parametrize("is_swapped", [True, False], ids=["put in", "in its drawer"])
def test_go_on_keeps_a_swap_that_was_made_with_no_console(mesh: LiveMesh, cli: Cli, is_swapped: bool) -> None:
    """The survivors and the register are the same either way, so `go-on` must be told."""
    split = Split(mesh, cli)
    split.part()
    old = split.survivors[-1]
    old.bundle = shutil.copytree(old.bundle, mesh.folder / "old-bundle")
    cli("provision", "nodes.csv", "--replace", old.id)
    enrolments = []
    if is_swapped:
        new = second_unit(mesh, old)
        new.start()
        enrolments = eventually(lambda: enrolments_at(split.stray))
        new.kill()
    mesh.swap(split.lost, split.survivors)
    assert f"lacks the replacements of {old.id}." in order_at(split.console, split, code=2).stderr
    assert "--not-swapped" in cli("go-on", "--data", split.console.data, code=1).stdout
    assert "has no replacement" in order_at(split.console, split, "--swapped", split.unit.id, code=2).stderr
    assert "ask another" in order_at(old, split, "--swapped", old.id, code=2).stderr
    assert split.console.status()["history"]["name"] == "0000"

    order_at(split.console, split, "--swapped" if is_swapped else "--not-swapped", old.id, code=0)
    assert enrolments_at(split.console) == enrolments
    ticket = split.console.send(b"ping", targets=old.id)["ticket"]
    told = split.console.call("GET", f"/v1/commands/{ticket}", wait="delivered", timeout_s=15).json
    assert (told["receipts"][0]["state"] == "delivered") != is_swapped
    assert old.status()["orders"]["standing"] == ("replaced" if is_swapped else "holder")


def test_go_on_keeps_a_swap_whose_new_unit_was_lost_with_the_voters(mesh: LiveMesh, cli: Cli) -> None:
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
