"""What still works at units that no whole mesh is left to help."""

import json
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually


def lose_entry(node: LiveNode, index: int) -> None:
    node.stop()
    with closing(sqlite3.connect(node.data / "node.db")) as database, database:
        database.execute("DELETE FROM entries WHERE rowid = ?", [index])
    node.start()


def test_a_reader_goes_on_from_an_entry_that_no_node_can_refill(lone_console: LiveNode) -> None:
    for text in (b"open", b"close", b"later"):
        lone_console.send(text, wait="delivered")
    cursor, *rest = lone_console.log(3)
    lose_entry(lone_console, 1)

    def read_after(entry_hash: str):
        return lone_console.call("GET", "/v1/log", stale="true", after_hash=entry_hash, **{"from": 2})

    answer = read_after(cursor["hash"])
    assert answer.status == 200
    assert [(one["hash"], one["verdict"]) for one in answer.lines] == [(one["hash"], "applies") for one in rest]
    assert read_after(rest[0]["hash"]).status == 503


def test_a_reader_goes_on_from_a_lost_entry_that_shares_its_signature_with_the_next(lone_console: LiveNode) -> None:
    def packed() -> list[dict]:
        with ThreadPoolExecutor(16) as pool:
            last = max(pool.map(lambda _: lone_console.send(b"close", wait="delivered")["index"], range(16)))
        return [entry for entry in lone_console.log(last) if entry["proof"] == "in_pack"]

    read = eventually(packed)[0]
    lone_console.send(b"later", wait="delivered")
    lose_entry(lone_console, read["index"])

    def read_on():
        return lone_console.call("GET", "/v1/log", stale="true", after=read["cursor"])

    assert read_on().status == 503
    lone_console.mesh.outlast(61)
    eventually(lambda: read_on().status == 200)
    lines = read_on().lines
    assert (lines[0]["verdict"], lines[-1]["text"], lines[-1]["verdict"]) == ("unknown", "later", "applies")


def test_a_damaged_entry_holds_up_no_inbox_and_the_command_that_it_leaves_in_doubt_comes_with_its_repair(
        mesh: LiveMesh) -> None:
    console, gate = mesh.consoles[0], mesh.relays[0]
    for text in (b"open", b"close", b"sound"):
        console.send(text, targets=gate.id, wait="delivered")
    cursor = gate.log(3)[0]["cursor"]
    others = [node for node in mesh.nodes if node is not gate]
    mesh.swap(others, [])
    lose_entry(gate, 1)
    answer = gate.call("GET", "/v1/inbox", stale="true", after=cursor)
    assert [line.get("text") for line in answer.lines] == ["sound", None]
    for node in others:
        node.start()
    with gate.open("GET", "/v1/inbox", follow="true", after=answer.lines[-1]["cursor"]) as follower:
        assert json.loads(follower.readline())["text"] == "close"


def test_an_event_reaches_a_dropped_console_beside_it_while_the_order_stands(mesh: LiveMesh) -> None:
    (base, truck), sensor = mesh.consoles, mesh.relays[0]
    truck.kill()
    eventually(lambda: base.send(b"tick") and sensor.status()["sources"] == [base.id])
    for node in [base, *mesh.relays[1:]]:
        node.kill()
    truck.start()
    assert sensor.call("POST", "/v1/events", b"FIRE", wait="true", timeout_s=PATIENCE_S).status == 200
