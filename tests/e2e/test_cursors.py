"""Readers whose unit followed a history that was given up, and was emptied as the manual says."""

import json
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from live_bridge import send, start_bridge
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from pages import await_text, text_of
from test_console_page import open_page
from test_gate import Gate
from test_proofs import edit_document

GIVEN_UP = 12  # the length of that history
AMBIGUOUS = 409, "ambiguous_index"


class Split:
    """`unit` is on the side that is given up, and `console` goes on."""

    def __init__(self, mesh: LiveMesh, cli: Any) -> None:
        self.cli = cli
        self.stray, self.console = mesh.consoles
        self.unit = mesh.relays[0]
        self.lost, self.survivors = [self.stray, *mesh.relays[:3]], [self.console, *mesh.relays[3:]]
        self.mesh = mesh

    def part(self, *texts: str) -> None:
        """The last entries of the history that is given up are these commands to the unit."""
        shared = self.console.send(b"shared")["index"]
        for node in self.mesh.nodes:
            node.log(shared)
        for node in self.survivors:
            node.kill()
        while self.stray.send(b"given up")["index"] < GIVEN_UP - len(texts):
            pass
        for text in texts:
            self.unit.log(1, start=self.stray.send(text, targets=self.unit.id)["index"])

    def go_on(self) -> None:
        self.mesh.swap(self.lost, self.survivors)
        ids = sorted(node.id for node in self.lost)
        self.console.await_pause_for(ids)
        self.cli("go-on", "--data", self.console.data, "--view", self.console.status()["view"],
                 "--gone", ",".join(map(str, ids)), "--timeout", PATIENCE_S)

    def grow_to(self, length: int) -> None:
        while self.console.send(b"new")["index"] < length:
            pass

    def empty_unit(self) -> None:
        shutil.rmtree(self.unit.data)
        self.unit.start()
        eventually(lambda: self.unit.status()["caught_up"])


@pytest.fixture
def split(mesh: LiveMesh, cli: Any) -> Split:
    return Split(mesh, cli)


@pytest.fixture
def broker(tmp_path: Path) -> Iterator[Broker]:
    made = Broker(tmp_path)
    made.start()
    yield made
    made.close()


SHORTER_OR_LONGER = pytest.mark.parametrize("length", [3, GIVEN_UP + 2])


def test_a_cursor_is_taken_only_with_the_hash_of_its_entry(lone_console: LiveNode) -> None:
    for text in b"one", b"two":
        lone_console.send(text, targets=lone_console.id, wait="delivered")
    one, two = (entry["hash"] for entry in lone_console.log(2))
    eventually(lambda: lone_console.status()["caught_up"])

    def read(start: int, after_hash: str, **query: str) -> Any:
        return lone_console.call("GET", "/v1/log", after_hash=after_hash, **{"from": start}, **query)

    assert [entry["text"] for entry in read(2, one).lines] == ["two"]
    assert (read(3, two).status, read(3, two).lines) == (200, [])
    assert read(2, two).refusal == read(3, one, follow="true").refusal == (409, "other_history")
    assert read(4, two).refusal == read(4, two, follow="true").refusal == (503, "behind_cursor")
    assert read(1, one).refusal == read(2, "one").refusal == (400, "invalid")
    assert lone_console.call("POST", "/v1/log/2/failed", hash=one).refusal == (409, "other_history")
    assert lone_console.call("POST", "/v1/log/2/done", hash=two).status == 200


def test_a_condition_is_taken_only_with_the_hash_of_its_entry(lone_console: LiveNode) -> None:
    for text in b"one", b"two":
        lone_console.send(text, wait="delivered")
    one, two = (entry["hash"] for entry in lone_console.log(2))
    condition = {"subject": "gate", "if_quiet_since": 2}
    assert lone_console.submit(b"open", if_quiet_hash=one, **condition).refusal == (409, "other_history")
    assert lone_console.submit(b"open", if_quiet_hash=two).refusal == (400, "invalid")
    assert lone_console.send(b"open", if_quiet_hash=two, **condition)["index"] == 3


def test_the_hash_of_an_entry_that_the_console_has_skipped_is_refused_for_good(mesh: LiveMesh, cli: Any) -> None:
    console, other = mesh.consoles
    for text in b"one", b"two":
        other.send(text, wait="delivered")
    one, two = (entry["hash"] for entry in other.log(2))
    console.kill()
    shutil.rmtree(console.data)
    for node in mesh.nodes[1:]:  # so that the entries are history, and no longer live traffic
        node.stop()
        node.start()
    # A console takes that order only while it runs, where it would race with the refill.
    as_relay = shutil.copytree(console.bundle, mesh.folder / "as-relay")
    edit_document(as_relay / "node.json", lambda bundle: bundle.update(role="relay"))
    cli("log", "start-at-present", "--give-up-history", console.id, "--bundle", as_relay, "--data", console.data)
    console.start()
    eventually(lambda: console.status()["caught_up"] and console.status()["first_index"] == 3)
    refused = console.submit(b"open", subject="gate", if_quiet_since=1, if_quiet_hash=one)
    assert refused.refusal == (410, "before_first_index")
    condition = {"subject": "gate", "if_quiet_since": 2, "expiry_s": "never"}
    assert console.submit(b"open", if_quiet_hash=one, **condition).refusal == (409, "other_history")
    assert console.send(b"open", if_quiet_hash=two, wait="delivered", **condition)["index"] == 3


def test_send_gives_a_condition_its_hash(lone_console: LiveNode, cli: Any) -> None:
    [entry] = lone_console.log(1, start=lone_console.send(b"one", wait="delivered")["index"])
    words = "send", "open", "--subject", "gate", "--if-quiet-since", 1, "--data", lone_console.data
    assert "another entry 1" in cli(*words, "--if-quiet-hash", 16 * "0", code=1).stderr
    assert cli(*words, "--if-quiet-hash", entry["hash"], "--json")["index"] == 2


def test_a_retry_with_a_hash_is_held_like_one_without_until_the_console_has_the_entry(mesh: LiveMesh) -> None:
    console = mesh.consoles[0]
    index = console.send(b"one", wait="delivered")["index"]
    plain = {"retry_key": "claim", "subject": "gate", "if_quiet_since": index, "wait": "queued"}
    hashed = {"if_quiet_hash": console.log(1, start=index)[0]["hash"], **plain}
    first = console.send(b"open", **{**hashed, "wait": "delivered"})
    for node in mesh.nodes:
        node.kill()
    console.data = console.data.with_name("emptied")
    console.start()
    assert console.submit(b"open", **hashed).status == console.submit(b"open", **plain).status == 200
    foreign = {**hashed, "retry_key": "other", "if_quiet_hash": 16 * "0", "expiry_s": "never"}
    assert console.submit(b"open", **foreign).status == 200
    for node in mesh.nodes[1:]:
        node.start()
    assert console.send(b"open", **{**hashed, "wait": "delivered"})["index"] == first["index"]
    eventually(lambda: json.loads(console.submit(b"open", **foreign).body)["state"] == "unsent")


def test_a_cursor_holds_at_a_node_that_was_behind_or_started_just_there(mesh: LiveMesh, cli: Any) -> None:
    console, relay = mesh.consoles[0], mesh.relays[-1]
    eventually(lambda: relay.status()["caught_up"])
    relay.set_disk_full(True)
    [entry] = console.log(1, start=console.send(b"one")["index"])
    cursor = {"from": 2, "after_hash": entry["hash"], "follow": "true", "limit": 1}
    assert relay.call("GET", "/v1/log", **cursor).refusal == (503, "behind_cursor")
    relay.kill()
    shutil.rmtree(relay.data)
    for node in mesh.nodes[:-1]:  # so that the entry is history, and no longer live traffic
        node.stop()
        node.start()
    cli("log", "start-at-present", "--give-up-history", relay.id, "--bundle", relay.bundle, "--data", relay.data)
    relay.start()
    eventually(lambda: relay.status()["caught_up"] and relay.status()["first_index"] == 2)
    with relay.open("GET", "/v1/log", **cursor) as answer:
        assert answer.status == 200, answer.read()
        console.send(b"two", expiry_s="never")
        assert json.load(answer)["text"] == "two"


@SHORTER_OR_LONGER
def test_a_gate_obeys_the_close_that_it_missed_and_the_next_commands(
        split: Split, repository: Path, length: int) -> None:
    gate = Gate(split.mesh, repository / "examples/gate/gate.py")
    split.mesh.send_until_live_at(split.unit)
    gate.start()
    split.part("open")
    eventually(lambda: gate.moves() == ["open"])
    split.go_on()
    missed = split.console.send(b"close", targets=split.unit.id)
    split.grow_to(length)
    split.empty_unit()
    eventually(lambda: split.console.command(missed)["confirmed"])
    split.console.send(b"open", targets=split.unit.id, wait="confirmed")
    assert gate.moves() == ["open", "close", "open"]


def test_a_gate_tries_a_failed_close_again_that_a_given_up_open_had_followed(split: Split, repository: Path) -> None:
    gate = Gate(split.mesh, repository / "examples/gate/gate.py")
    split.mesh.send_until_live_at(split.unit)
    gate.start(actuator='echo "$0" >> moves; grep -q open moves')
    closing = split.console.send(b"close", targets=split.unit.id)
    eventually(lambda: split.console.command(closing)["receipts"][0]["state"] == "failed")
    split.part("open")
    eventually(lambda: gate.moves() == ["close", "open"])
    split.go_on()
    split.empty_unit()
    eventually(lambda: gate.moves() == ["close", "open", "close"])


def test_a_gate_pays_no_report_of_the_old_history_on_the_new(split: Split, repository: Path) -> None:
    gate = Gate(split.mesh, repository / "examples/gate/gate.py")
    gate.start()
    eventually(gate.saved.exists)
    gate.kill()
    split.part()
    given_up = [entry["cursor"] for entry in split.unit.log(GIVEN_UP)]
    gate.saved.write_text(json.dumps({**json.loads(gate.saved.read_text()), "cursors": given_up[-1:],
                                      "owed": [{"cursor": given_up[1], "is_done": True, "reason": ""}]}))
    split.go_on()
    pumping = split.console.send(b'{"topic": "pump"}', targets=split.unit.id)
    assert pumping["index"] == 2
    split.grow_to(3)
    split.empty_unit()
    gate.start()
    eventually(lambda: not json.loads(gate.saved.read_text())["owed"])
    split.console.send(b"close", targets=split.unit.id, wait="confirmed")
    assert gate.moves() == ["close"]
    assert not split.console.command(pumping)["confirmed"]


@SHORTER_OR_LONGER
def test_a_siren_sounds_for_the_new_history(split: Split, repository: Path, length: int) -> None:
    state = split.mesh.folder / "siren.json"
    siren = split.mesh.spawn(repository / "examples/sequence/siren.py", "--data", split.unit.data, "--state", state,
                             "--within", 3600, "--", "true", program=sys.executable)
    split.part("stop")
    saved, [stop] = split.mesh.folder / "siren.json.act/siren.json", split.unit.log(1, start=GIVEN_UP)
    eventually(lambda: saved.exists() and stop["cursor"] in json.loads(saved.read_text())["cursors"])
    split.go_on()
    siren.send_signal(signal.SIGSTOP)
    split.empty_unit()
    split.grow_to(2)
    eventually(lambda: not split.unit.log(split.console.send(b"tick")["index"])[-1]["catch_up"])
    sounding = split.console.send(f"sound {split.unit.id}=0", targets=split.unit.id)
    assert sounding["index"] <= GIVEN_UP
    if length > GIVEN_UP:
        split.grow_to(length)
        split.unit.log(length)
    siren.send_signal(signal.SIGCONT)
    eventually(lambda: split.console.command(sounding)["confirmed"])


@SHORTER_OR_LONGER
def test_a_follower_stops_and_says_why_and_a_bridge_publishes_the_new_history(
        split: Split, broker: Broker, length: int) -> None:
    client = broker.client()
    topic = f"emberline/{split.unit.id}"
    start_bridge(split.unit, broker)
    split.part()
    follower = subprocess.Popen([split.mesh.program, "log", "--follow", "--json", "--data", split.unit.data],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    split.mesh.processes.append(follower)
    assert follower.stdout
    next(line for line in follower.stdout if f'"index":{GIVEN_UP},' in line.replace(" ", ""))
    eventually(lambda: [cursor for cursor in client.documents(f"{topic}/cursor") if cursor["index"] == GIVEN_UP])
    split.go_on()
    split.grow_to(length)
    split.empty_unit()
    wanted = {entry["hash"] for entry in split.console.log(length)}
    eventually(lambda: wanted <= {entry["hash"] for entry in client.documents(f"{topic}/log")})
    assert follower.wait(PATIENCE_S) == 1
    assert "given that history up" in follower.stdout.read()


@pytest.mark.parametrize("own, held, start", [
    ({"index": 2}, {"index": 2}, 3),
    ({"index": 9}, {"index": 9}, 1),
    ({"index": 2}, {"index": 3, "hash": "0123456789abcdef"}, 1),
])
def test_a_bridge_goes_on_only_from_cursors_that_fit_the_log(
        lone_console: LiveNode, broker: Broker, own: Any, held: Any, start: int) -> None:
    send(lone_console, 3)
    mesh, client = lone_console.status()["mesh"], broker.client()
    (lone_console.mesh.folder / "cursor.json").write_text(json.dumps({"mesh": mesh, **own}))
    client.publish("emberline/1/cursor", {"mesh": mesh, **held}, retain=True)
    eventually(lambda: client.documents("emberline/1/cursor"))
    assert start_bridge(lone_console, broker).first_index == start


def test_the_page_drops_the_entries_that_were_given_up(split: Split, browser: Any) -> None:
    split.part()
    open_page(browser, split.unit)
    eventually(lambda: text_of(browser, "#log").count("given up") == GIVEN_UP - 1)
    listen = split.unit.url.removeprefix("http://")
    arguments = split.unit.arguments()
    split.unit.arguments = lambda: [*arguments[:-1], listen]
    split.go_on()
    split.grow_to(GIVEN_UP + 1)
    split.empty_unit()
    await_text(browser, "#log", "new")
    assert "given up" not in text_of(browser, "#log")


def test_a_reader_that_gives_only_mesh_and_index_is_told_of_another_history(split: Split) -> None:
    split.part()
    shared, *_, last = split.unit.log(GIVEN_UP)
    split.go_on()
    split.grow_to(GIVEN_UP + 1)
    split.empty_unit()
    split.console.stop()
    split.console.start()
    eventually(lambda: split.console.status()["caught_up"])
    for node in split.unit, split.console:
        assert node.call("GET", "/v1/log", mesh=last["mesh"], **{"from": GIVEN_UP + 1}).refusal == AMBIGUOUS
        assert node.call("POST", f"/v1/log/{GIVEN_UP}/done").refusal == AMBIGUOUS
        assert node.call("GET", "/v1/log", after=last["cursor"]).refusal == (409, "other_history")
        assert node.call("GET", "/v1/log", after=shared["cursor"]).lines[0]["text"] == "new"
    assert split.console.call("GET", "/v1/log", **{"from": 2}).lines[0]["text"] == "new"


def test_a_condition_that_gives_only_an_index_of_the_other_history_is_refused(split: Split) -> None:
    split.part()
    split.go_on()
    closing = split.console.send(b"close", subject="gate", wait="delivered")
    split.grow_to(GIVEN_UP + 1)
    assert split.console.submit(b"open", subject="gate", if_quiet_since=GIVEN_UP).refusal == AMBIGUOUS
    assert split.console.submit(b"open", subject="gate", if_quiet_since=closing["cursor"]).status == 200


def test_an_emptied_console_that_learns_of_a_split_later_sends_no_condition_of_the_other_side(split: Split) -> None:
    split.part()
    split.go_on()
    console, *relays = split.survivors
    console.send(b"close", subject="gate")
    split.grow_to(GIVEN_UP + 1)
    for relay in relays:
        relay.log(GIVEN_UP + 1)
    console.kill()
    shutil.rmtree(console.data)
    for relay in relays:
        relay.process.send_signal(signal.SIGSTOP)
    console.start()
    held = console.send(b"open", subject="gate", if_quiet_since=GIVEN_UP, retry_key="a", wait="queued")
    for relay in relays:
        relay.process.send_signal(signal.SIGCONT)
    eventually(lambda: console.command(held)["state"] not in ("queued", "in_doubt"))
    assert console.command(held)["state"] == "unsent"


def test_one_cursor_serves_reads_reports_and_conditions(lone_console: LiveNode, cli: Any) -> None:
    one, two = (lone_console.send(text, targets=lone_console.id, wait="delivered")["cursor"]
                for text in (b"one", b"two"))
    eventually(lambda: lone_console.status()["caught_up"])
    status, entries = lone_console.status(), lone_console.log(2)
    assert [entry["cursor"] for entry in entries] == [one, two] and status["cursor"] == two

    def uses(cursor: str) -> list[Any]:
        return [lone_console.call("GET", "/v1/log", after=cursor), lone_console.call("GET", "/v1/inbox", after=cursor),
                lone_console.call("POST", f"/v1/log/{cursor}/done"),
                lone_console.submit(b"three", subject="gate", if_quiet_since=cursor)]

    for part, error in (status["mesh"], "other_mesh"), (entries[0]["hash"], "other_history"):
        assert [answer.refusal for answer in uses(one.replace(part, "0123456789abcdef"))] == [(409, error)] * 4
    for broken in one[:-1], one + "0", "", "-":
        assert lone_console.call("GET", "/v1/log", after=broken).refusal == (400, "invalid")
    assert cli("log", "--after", one, "--data", lone_console.data, "--json")["text"] == "two"
    log, inbox, *others = uses(one)
    assert log.lines[0]["text"] == inbox.lines[0]["text"] == "two"
    assert [other.status for other in others] == [200, 200]


def test_an_inbox_has_only_what_names_its_unit_is_proven_and_applies(named_mesh: LiveMesh) -> None:
    console, gate, siren = named_mesh.consoles[0], *named_mesh.relays[:2]
    console.send(b"to all")
    console.send(b"x" * 200)
    console.send(b"to another", targets=siren.id)
    console.send(b"by id", targets=gate.id)
    assert console.submit(b"late", targets=gate.id, if_quiet_since=0).refusal == (409, "overridden")
    console.send(b"by zone", targets="zone:gates")
    entries = gate.log(console.send(b"to all")["index"])
    eventually(lambda: gate.status()["caught_up"])
    *inbox, end = gate.call("GET", "/v1/inbox").lines
    assert [entry["text"] for entry in inbox] == ["by id", "by zone"]
    assert (end["end"], end["cursor"]) == (True, entries[-1]["cursor"])
    assert entries[1]["verdict"] == "unproven"
    assert all(entry["authenticated"] for entry in entries if entry["verdict"] == "applies")
