"""What a name, a zone or a filter means, as the roster changes."""

import contextlib
import shutil
import sqlite3
import time
from typing import Any

from live_mesh import PATIENCE_S, eventually


def test_a_node_filters_by_the_units_whose_zones_it_knows(make_mesh: Any, cli: Any) -> None:
    mesh = make_mesh(consoles=1, relays=3, labels={2: "gate,north", 3: "siren,", 4: "spare,"})
    mesh.start()
    console = mesh.consoles[0]
    gate, outsider, spare = mesh.relays
    for text, targets in ((b"open", 2), (b"sound", 3), (b"close", "zone:north")):
        console.send(text, targets=targets)
    for node in (console, gate):
        node.log(3)
        eventually(lambda: node.call("GET", "/v1/log", target=2).status == 200)
        assert [entry["text"] for entry in node.call("GET", "/v1/log", target=2).lines] == ["open", "close"]

    roster = mesh.folder / "moved.csv"
    roster.write_text("id,role,zone\n1,console,\n2,relay,north\n3,relay,\n4,relay,north\n")
    cli("provision", roster, "--rename", "--data", console.data)
    last = console.send(b"stop", targets="zone:north")["index"]
    for node in mesh.nodes:
        node.log(last)
    for node in (console, spare):
        assert [entry["text"] for entry in node.call("GET", "/v1/log", target=4).lines] == ["stop"]
    for node, unit in ((outsider, 4), (spare, 2)):
        assert node.call("GET", "/v1/log", target=unit).status == 400
    assert len(gate.call("GET", "/v1/log", target=2).lines) == 3
    outsider.stop()
    cli("log", "--to", 4, "--bundle", outsider.bundle, "--data", outsider.data, code=2)


def test_a_relay_refuses_only_the_reads_that_span_a_command_it_cannot_place(make_mesh: Any, cli: Any) -> None:
    mesh = make_mesh(consoles=1, relays=2, labels={2: "gate,north", 3: "siren,south"})
    mesh.start()
    console = mesh.consoles[0]
    console.send(b"first", targets=2)
    console.send(b"doubted", targets="zone:north")
    for _ in range(150):  # more than a search reads at once
        console.submit(b"hush", targets="zone:south", wait="queued", expiry_s="never")
    console.send(b"hush", targets="zone:south", expiry_s="never")
    roster = mesh.folder / "moved.csv"
    roster.write_text("id,role,name,zone\n1,console,,\n2,relay,gate,east\n3,relay,siren,south\n")
    cli("provision", roster, "--rename", "--data", console.data)
    last = console.send(b"last", targets=2)["index"]
    siren = mesh.relays[1]
    siren.log(last)

    def texts(node: Any, **options: Any) -> list[str]:
        return [entry["text"] for entry in node.call("GET", "/v1/log", target=2, **options).lines]

    assert texts(console) == ["first", "doubted", "last"]
    assert texts(siren, tail=1) == texts(siren, **{"from": last}) == ["last"]
    assert texts(siren, limit=1) == ["first"]
    for options in ({}, {"tail": 2}, {"limit": 2}, {"follow": "true"}):
        assert siren.call("GET", "/v1/log", target=2, **options).refusal == (400, "invalid")
    siren.stop()
    folder = ["--bundle", siren.bundle, "--data", siren.data]
    cli("log", "--to", "gate", "--tail", 1, *folder)
    cli("log", "--to", "gate", "--tail", 2, *folder, code=2)


def test_a_log_in_which_an_urgent_command_passed_others_can_be_imported(make_mesh: Any, cli: Any) -> None:
    mesh = make_mesh(consoles=1, relays=2, labels={2: "gate,north", 3: "siren,"})
    console, siren = mesh.consoles[0], mesh.relays[1]
    mesh.start_with_queued([{"targets": "2,3", "retry_key": "a"}, {"targets": "zone:north", "urgent": "true"}])
    close, passed = siren.log(2)
    assert (passed["superseded_at"], passed["verdict"], passed["authenticated"]) == (None, "applies", True)
    passed = console.log(2)[1]  # which knows the other unit's zones
    assert (passed["targets"], passed["superseded_at"], passed["superseded_by"]) == ([3], [2], [close["index"]])
    cli("log", "export", "log.jsonl", "--data", console.data)
    siren.stop()
    cli("log", "import", "log.jsonl", "--bundle", siren.bundle, "--data", mesh.folder / "fresh")


def test_a_unit_that_moved_and_lost_its_disk_knows_since_when(make_mesh: Any, cli: Any) -> None:
    mesh = make_mesh(consoles=1, relays=2, labels={2: "gate,north", 3: "spare,"})
    mesh.start()
    console, spare = mesh.consoles[0], mesh.relays[1]
    console.send(b"close", targets="zone:north")
    spare.stop()
    roster = mesh.folder / "moved.csv"
    roster.write_text("id,role,zone\n1,console,\n2,relay,north\n3,relay,north\n")
    cli("provision", roster, "--rename", "--data", console.data)
    shutil.rmtree(spare.data)
    spare.start()
    eventually(lambda: spare.status()["caught_up"])
    console.send(b"open", targets="zone:north")
    assert [(entry["targets"], entry["verdict"]) for entry in spare.log(3)] == [
        ([], "applies"), ([], "order"), ([3], "applies")]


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
