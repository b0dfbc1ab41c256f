"""What a name, a zone or a filter means, as the roster changes."""

import contextlib
import sqlite3
import time
from typing import Any

from live_mesh import PATIENCE_S, eventually


def test_a_console_refuses_a_name_that_may_have_moved(make_mesh: Any, cli: Any) -> None:
    mesh = make_mesh(consoles=1, relays=2, labels={2: "east-gate,", 3: "spare,"})
    console = mesh.consoles[0]
    names = console.bundle / "names.json"
    old_names = names.read_bytes()
    roster = mesh.folder / "moved.csv"
    for third in ("spare", "east-gate"):
        roster.write_text(f"id,role,name\n1,console,\n2,relay,ridge-gate\n3,relay,{third}\n")
        cli("provision", roster, "--out", mesh.folder / "bundles", "--rename")
    names.write_bytes(old_names)
    mesh.start()
    eventually(lambda: console.call("POST", "/v1/commands", b"close", targets="east-gate").refusal == (400, "invalid"))
    assert console.send(b"close", targets=3)["state"] == "accepted"


def test_a_relay_does_not_filter_by_a_unit_whose_zones_it_lacks(named_mesh: Any) -> None:
    console = named_mesh.consoles[0]
    gate, *_, outsider = named_mesh.relays
    console.send(b"open", targets=3)
    outsider.log(1)
    assert eventually(lambda: outsider.call("GET", "/v1/log", target=3).status == 200)
    console.send(b"close", targets="zone:north")
    for node in (console, gate, outsider):
        node.log(2)
    assert outsider.call("GET", "/v1/log", target=3).refusal == (400, "invalid")
    for node in (console, gate):
        assert [entry["text"] for entry in node.call("GET", "/v1/log", target=3).lines] == ["open", "close"]


def test_case_and_the_form_of_an_accent_do_not_split_a_zone(make_mesh: Any) -> None:
    mesh = make_mesh(consoles=1, relays=2, labels={2: "\u00c9cluse,Ca\u00f1ada", 3: "siren,CAN\u0303ADA"})
    mesh.start()
    console = mesh.consoles[0]
    for targets, named in (("zone:ca\u00f1ada", [2, 3]), ("e\u0301cluse", [2])):
        assert [receipt["target"] for receipt in console.send(b"sound", targets=targets)["receipts"]] == named
    assert [node.log(1)[0]["targets"] for node in mesh.relays] == [[2], [3]]


def test_a_zone_that_folding_would_make_too_long_can_be_commanded(make_mesh: Any) -> None:
    zone = "\u0e19\u0e33" * 5  # 30 bytes, and 45 once folded
    mesh = make_mesh(consoles=1, relays=1, labels={2: f"gate,{zone}"})
    mesh.start()
    mesh.consoles[0].send(b"close", targets=f"zone:{zone}")
    assert mesh.relays[0].log(1)[0]["targets"] == [2]


def test_a_command_cannot_pass_for_an_order(lone_console: Any) -> None:
    assert lone_console.call("POST", "/v1/commands", b"\xff\x00order\xe7 close").refusal == (400, "invalid")


def test_a_log_that_is_being_refilled_is_never_called_damaged(mesh: Any) -> None:
    console, relay = mesh.consoles[0], mesh.relays[-1]
    relay.stop()
    for number in range(400):  # short ones share frames and signatures
        console.send(f"c{number}".encode(), wait="queued")
    last = console.send(b"end")
    index = eventually(lambda: console.command(last)["index"])
    relay.start()

    deadline = time.monotonic() + PATIENCE_S
    while (answer := relay.call("GET", "/v1/log", tail=1, stale="true")).status != 200 or not any(
            entry["index"] == index for entry in answer.lines):
        assert answer.status == 200 or answer.refusal == (503, "catching_up")
        assert time.monotonic() < deadline


def test_a_report_on_a_lost_entry_is_put_off_and_not_refused(mesh: Any) -> None:
    console, gate = mesh.consoles[0], mesh.relays[-1]
    for text in (b"close", b"open"):
        console.send(text, targets=gate.id, wait="delivered")
    for node in mesh.nodes:
        node.stop()
    [database] = [path for path in gate.data.iterdir() if path.read_bytes().startswith(b"SQLite")]
    with contextlib.closing(sqlite3.connect(database)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE place = 1")
    gate.start()
    assert gate.call("POST", "/v1/log/1/done", stale="true").refusal == (503, "refilling")
    console.start()
    eventually(lambda: gate.call("POST", "/v1/log/1/done", stale="true").status == 200)
