"""What `emberline act` gives its program, when it does so, and what it reports."""

import contextlib
import sys

import pytest
from live_mesh import LiveMesh, eventually


class Unit:
    def __init__(self, mesh):
        self.mesh, self.node, self.console = mesh, mesh.relays[0], mesh.consoles[0]
        (mesh.folder / "moves").touch()

    def start(self, *options, script='echo "$@" >> moves', arguments=(), launcher=()):
        program, *words = (*launcher, self.mesh.program, "act", *options, "--within", 3600, "--data", self.node.data,
                           "--", "sh", "-c", script, "sh", *arguments)
        self.mesh.spawn(*words, program=program)

    def order(self, text):
        return self.console.submit(text.encode(), targets=self.node.id, expiry_s=3600, wait="delivered")

    def outcome(self, answer):
        def probe():
            receipt = self.console.command(answer.json)["receipts"][0]
            return "done" if receipt["state"] == "done" else receipt.get("reason")

        return eventually(probe)

    def ask(self, text):
        return self.outcome(self.order(text))

    def moves(self):
        return (self.mesh.folder / "moves").read_text().splitlines()


@pytest.fixture
def unit(emberline, tmp_path):
    with contextlib.closing(LiveMesh(emberline, tmp_path, 2, 5, kinds={3: "gate siren valve pump"})) as mesh:
        mesh.start_medium()
        mesh.start()
        mesh.send_until_live_at(mesh.relays[0])
        yield Unit(mesh)


def test_a_number_keeps_its_sign_and_its_point(unit):
    unit.start("valve")
    values = {"valve .5": ".5", "valve -10": "-10", "Valve:-.25!": "-.25", "valve:,5": ",5", "valve, 7.": "7",
              "valve 12:30": "12:30", '{"topic": "valve", "action": "-3"}': "-3", "valve -Half_Open": "half-open",
              "valve 40:ramp=5": "40", "valve:0:now": "0"}
    for text in values:
        assert unit.ask(text) == "done"
    assert unit.moves() == list(values.values())


def test_no_other_number_passes_for_a_listed_one(unit):
    unit.start("valve", "--actions", "5,-10")
    assert [unit.ask(text) for text in ("valve -5", "valve .5", "valve 10", "valve -10")] == [
        *["not understood"] * 3, "done"]
    assert unit.moves() == ["-10"]


def test_a_position_heeds_a_start_time_in_text(unit):
    unit.start("gate", "--actions", "open,close", "--safe", "close")
    assert unit.ask("open: reason=fire") == "done"
    assert unit.outcome(unit.console.submit(b"open 4=5", targets="3,4", wait="delivered")) == "no time for this unit"
    timed = [unit.order(text) for text in (f"open {unit.node.id}=80000", "close *=80000")]
    assert unit.ask("close: by=3") == "done"
    assert [unit.outcome(answer) for answer in timed] == ["called off"] * 2
    assert unit.ask(f"close: reopen gate-9=300 {unit.node.id}=80000") == "done"
    assert unit.moves() == ["open", "close", "close"]


def test_with_no_list_a_pair_is_a_start_time_unless_it_is_in_the_remark(unit):
    unit.start("valve")
    timed = unit.order(f"valve 20 {unit.node.id}=80000")
    assert unit.ask("valve 40: ramp=5") == "done"
    assert (unit.outcome(timed), unit.moves()) == ("called off", ["40"])


def test_a_failed_move_is_reported_though_the_launcher_ignores_its_children(unit):
    launch = ("import os, signal, sys; signal.signal(signal.SIGCHLD, signal.SIG_IGN); "
              "os.execv(sys.argv[1], sys.argv[1:])")
    unit.start("valve", script="exit 1", launcher=(sys.executable, "-c", launch))
    assert unit.ask("valve 5") == "program ended with 1"


def test_the_program_gets_an_action_as_it_was_declared(unit):
    unit.start("gate", "--actions", "gate_up,DOWN", "--safe", "down")
    assert [unit.ask(text) for text in ("gate Gate-Up", '{"topic": "gate", "action": "down"}')] == ["done"] * 2
    assert unit.moves() == ["gate_up", "DOWN"]


def test_stop_ends_a_sounding(unit):
    unit.start("siren", "--actions", "sound,stop", "--safe", "stop", "--once",
               script='echo $1 >> moves; [ $1 = stop ] || sleep 600')
    assert unit.ask("stop") == "done"
    sounding = unit.order("sound")
    eventually(lambda: "sound" in unit.moves())
    assert (unit.ask("stop"), unit.outcome(sounding)) == ("done", "done")


def test_one_topic_does_not_confirm_for_another(unit):
    unit.start("siren", "--actions", "sound,stop", "--safe", "stop", "--once")
    unit.start("pump", "--actions", "start,stop", "--safe", "stop", script='[ $1 = start ] || { sleep 1; exit 1; }')
    eventually(lambda: len(list(unit.mesh.folder.glob("**/*.act/*.json"))) == 2)
    assert unit.ask("pump stop") == "program ended with 1"
    assert unit.moves() == []
