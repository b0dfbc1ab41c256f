"""Known issues, on real processes. Each test states what should hold, and is expected to fail.

Only an assertion counts as the expected failure, so a scene that cannot be set raises something else.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager

import pytest
from live_mesh import LiveMesh, LiveNode, eventually
from test_cursors import Split
from test_roster_changes import Cli, Field, field  # noqa: F401


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_the_scene() -> Iterator[None]:
    try:
        yield
    except AssertionError as failure:
        raise RuntimeError("the test failed before it came to its bug") from failure


@open_bug("an entry's proof is checked with the entry before it, which may be of the same pack")
def test_a_reader_goes_on_from_an_entry_that_no_node_can_refill(lone_console: LiveNode) -> None:
    with setting_the_scene():
        for text in (b"open", b"close"):
            lone_console.send(text, wait="delivered")
        [cursor] = lone_console.log(1)
        lone_console.send(b"later", wait="delivered")
        lone_console.stop()
        with closing(sqlite3.connect(lone_console.data / "node.db")) as database, database:
            database.execute("DELETE FROM entries WHERE rowid = 1")
        lone_console.start()
    assert lone_console.call("GET", "/v1/log", stale="true", after_hash=cursor["hash"], **{"from": 2}).status == 200


@open_bug("the log learns of a unit that was added with no console in reach only when it is switched on")
def test_a_zone_is_not_confirmed_without_an_added_unit_that_never_came_on(field: Field) -> None:  # noqa: F811
    with setting_the_scene():
        field.rows |= {8: "gate,,north"}
        assert field.provision()["added"] == [8]
        sent = field.base.send("close", targets="zone:north", wait="delivered")
        for gate in field.gate, field.other:
            [entry] = gate.log(1, start=sent["index"])
            assert gate.call("POST", f"/v1/log/{entry['cursor']}/done", stale="true").status == 200
        eventually(lambda: [one["state"] for one in field.base.command(sent)["receipts"]].count("done") == 2)
    assert not field.base.command(sent)["confirmed"]


@open_bug("the survivors never had the record, and nothing compares their roster with the register")
def test_going_on_keeps_a_change_of_the_roster_or_raises_an_alarm(mesh: LiveMesh, cli: Cli) -> None:
    def names_at(node: LiveNode) -> list[str]:
        return [unit["name"] for unit in node.call("GET", "/v1/roster").lines]

    with setting_the_scene():
        split = Split(mesh, cli)
        split.part()
        roster = mesh.folder / "nodes.csv"
        roster.write_text(roster.read_text().removesuffix(",\n") + "east-gate,north\n")
        cli("provision", roster, "--rename", "--data", split.stray.data, "--json")
        assert "east-gate" in names_at(split.stray)
        split.go_on()
        split.console.send(b"new", wait="delivered")
        alarms = [alarm for alarm in split.console.status()["alarms"] if "roster" in alarm or "register" in alarm]
    assert "east-gate" in names_at(split.console) or alarms
