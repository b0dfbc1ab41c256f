"""A run in shares, as on several machines, while the machines and the medium fail."""

import itertools
import json
import random
import selectors
import shutil
import socket
import subprocess
import threading
import time
import tomllib

import pytest
from live_mesh import PATIENCE_S, eventually
from small_cluster import LOAD, NODES, Background, assert_right_answers, deliveries_of, rows_of, write_scenario

SHARES = 4


class Shares:
    def __init__(self, start, folder, speed, faults=()):
        self.start = start
        self.folder = folder
        self.speed = speed
        self.scenario = write_scenario(folder / "scenario", faults, duration_s=45)
        self.address = "127.0.0.1:0"
        self.start_medium()

    def start_medium(self, out="medium"):
        self.medium = self.start("medium", self.scenario, "--key", "medium.key", "--listen", self.address,
                                 "--shares", SHARES, "--out", out, "--speed", self.speed)
        self.address = json.loads(self.medium.stdout.readline())["listening"]

    def start_share(self, number, out=None, address=None):
        return self.start("cluster", "share", self.scenario, "--number", number, "--of", SHARES, "--medium",
                          address or self.address, "--medium-key", "medium.key", "--data", f"data-{number}",
                          "--out", out or f"share-{number}")

    def await_entries(self, count):
        """At the first node of the first share."""
        eventually(lambda: (self.folder / "data-1/node-1/data/api.json").exists())
        with subprocess.Popen([self.start.program, "log", "--follow", "--json", "--data", "data-1/node-1/data"],
                              cwd=self.folder, stdout=subprocess.PIPE) as log:
            assert all(log.stdout.readline() for _ in range(count))
            log.kill()

    def merge(self, *more):
        traces = ["medium", *(f"share-{number + 1}" for number in range(SHARES)), *more]
        return json.loads(self.start("cluster", "merge", self.scenario, *traces, "--out", "record").stdout.read())

    def outages(self):
        with open(self.folder / "record/scenario-as-run/scenario.toml", "rb") as file:
            faults = tomllib.load(file).get("fault", [])
        return {(node, fault["kind"]) for fault in faults for node in fault["nodes"]}


@pytest.fixture
def start(emberline, tmp_path):
    with Background(emberline, tmp_path) as background:
        yield background


def test_the_record_survives_a_power_cut_a_replaced_machine_and_a_killed_medium(start, cli, tmp_path):
    run = Shares(start, tmp_path, speed=5)
    shares = {number: run.start_share(number) for number in range(1, SHARES + 1)}

    run.await_entries(6)
    shares[3].kill()
    shares[3].wait()
    run.await_entries(10)
    shares[3] = run.start_share(3)

    run.await_entries(16)
    run.medium.kill()
    run.medium.wait()
    run.start_medium()

    run.await_entries(24)
    shares[4].kill()
    shares[4].wait()
    shutil.move(tmp_path / "data-4", tmp_path / "burnt")
    shares[4] = run.start_share(4, out="share-4-new")

    assert [process.wait(4 * PATIENCE_S) for process in [run.medium, *shares.values()]] == [0] * (SHARES + 1)
    assert_right_answers(run.merge("share-4-new"))
    assert run.outages() == {(node, "crash") for node in NODES[2::4]} | {(node, "wipe") for node in NODES[3::4]}
    whole = list(range(1, len(LOAD) + 1))
    assert [index for _, _, index in deliveries_of(tmp_path / "record", 3)] == whole
    assert [index for _, boot, index in deliveries_of(tmp_path / "record", 4) if boot == 2] == whole

    forgetful = cli("cluster", "merge", run.scenario, "medium", "share-1", "--out", "partial", code=2)
    assert "node 2 is missing" in forgetful.stderr


def test_a_replaced_medium_carries_on_and_the_merge_needs_both_of_its_traces(start, cli, tmp_path):
    run = Shares(start, tmp_path, speed=10)
    shares = [run.start_share(number) for number in range(1, SHARES + 1)]

    run.await_entries(4)
    run.medium.kill()
    run.medium.wait()
    run.start_medium(out="medium-new")

    assert [process.wait(4 * PATIENCE_S) for process in [run.medium, *shares]] == [0] * (SHARES + 1)
    assert_right_answers(run.merge("medium-new"))
    traces = [f"share-{number + 1}" for number in range(SHARES)]
    forgetful = cli("cluster", "merge", run.scenario, "medium-new", *traces, "--out", "partial", code=2)
    assert "the medium that began the run is missing" in forgetful.stderr


def test_a_restarted_share_hears_the_fate_of_commands_that_it_submitted_before(start, tmp_path):
    """Console 2 is cut off at first, so its commands are still open when its share is killed."""
    run = Shares(start, tmp_path, speed=5, faults=[{"at_s": 0, "for_s": 30, "kind": "partition", "nodes": [2]}])
    shares = {number: run.start_share(number) for number in range(1, SHARES + 1)}

    run.await_entries(4)
    shares[2].kill()
    shares[2].wait()
    shares[2] = run.start_share(2)

    assert [process.wait(4 * PATIENCE_S) for process in [run.medium, *shares.values()]] == [0] * (SHARES + 1)
    assert_right_answers(run.merge())
    first = next(row for row in rows_of(tmp_path / "record/commands.csv") if row["console"] == "2")
    assert float(first["submitted_s"]) < 1 and float(first["accepted_s"]) > 30


def test_a_share_of_another_run_is_refused(start, cli, tmp_path):
    scenario = write_scenario(tmp_path / "scenario")
    medium = start("medium", scenario, "--key", "medium.key", "--listen", "127.0.0.1:0", "--shares", 1)
    refused = cli("cluster", "share", scenario, "--number", 1, "--of", 2, "--medium-key", "medium.key", "--medium",
                  json.loads(medium.stdout.readline())["listening"], "--data", "data", "--out", "share", code=2)
    assert "another number of shares" in refused.stderr


def test_a_share_that_cannot_start_and_its_medium_say_why(start, tmp_path):
    scenario = write_scenario(tmp_path / "scenario")
    (tmp_path / "other.key").write_text("0" * 32)

    def says(process, words):
        return any(words in line for line in itertools.islice(process.stderr, 5))

    def share(number, key):
        return start("cluster", "share", scenario, "--number", number, "--of", 2, "--medium", address,
                     "--medium-key", key, "--data", f"data-{number}", "--out", f"share-{number}",
                     stderr=subprocess.PIPE)

    medium = start("medium", scenario, "--key", "medium.key", "--listen", "127.0.0.1:0", "--shares", 2,
                   stderr=subprocess.PIPE)
    address = json.loads(medium.stdout.readline())["listening"]
    welcome, stranger = share(1, "medium.key"), share(2, "other.key")
    assert says(welcome, "waiting for the others to join")
    assert says(stranger, f"waiting for a medium with this key at {address}")
    assert says(medium, "datagrams not under this key")


def relay_badly(front, medium, stop):
    """Passes datagrams between the medium and its peers. Some are lost, and old ones come again."""
    chance = random.Random(1)
    selector = selectors.DefaultSelector()
    selector.register(front, selectors.EVENT_READ)
    backs, earlier = {}, []
    while not stop.is_set():
        for key, _ in selector.select(0.05):
            datagram, sender = key.fileobj.recvfrom(2000)
            if key.fileobj is front and sender not in backs:
                backs[sender] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                selector.register(backs[sender], selectors.EVENT_READ, sender)
            way = (backs[sender], medium) if key.fileobj is front else (front, key.data)
            earlier.append((*way, datagram))
            for outlet, address, sent in earlier[-1:] * (chance.random() > 0.005) + [chance.choice(earlier)] * (
                    chance.random() < 0.05):
                outlet.sendto(sent, address)


@pytest.mark.hasty_medium
def test_lost_and_replayed_datagrams_pause_nobody_and_spoil_no_send(start, tmp_path):
    run = Shares(start, tmp_path, speed=50)
    host, port = run.address.split(":")
    stop = threading.Event()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as front:
        front.bind(("127.0.0.1", 0))
        relay = threading.Thread(target=relay_badly, args=(front, (host, int(port)), stop))
        relay.start()
        try:
            shares = [run.start_share(1, address=f"127.0.0.1:{front.getsockname()[1]}"),
                      *map(run.start_share, range(2, SHARES + 1))]
            assert [share.wait(4 * PATIENCE_S) for share in shares] == [0] * SHARES
            assert json.loads(run.medium.stdout.readline())["sends_refused"] == 0
        finally:
            stop.set()
            relay.join()
    assert_right_answers(run.merge())
    assert not run.outages()


def test_a_node_with_another_key_cannot_join(make_mesh):
    mesh = make_mesh(consoles=1, relays=0)
    key = mesh.folder / "medium.key"
    true_key = key.read_text()
    console = mesh.consoles[0]

    key.write_text("0" * 32)
    console.start()
    time.sleep(2)
    assert "radio does not answer" in console.status()["summary"]

    console.kill()
    key.write_text(true_key)
    console.start()
    eventually(lambda: "radio does not answer" not in console.status()["summary"])
