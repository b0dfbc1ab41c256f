"""What `emberline act` gives its program, when it does so, and what it reports."""

import sys

import pytest
from live_mesh import eventually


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
            [receipt] = self.console.command(answer.json)["receipts"]
            return "done" if receipt["state"] == "done" else receipt.get("reason")

        return eventually(probe)

    def ask(self, text):
        return self.outcome(self.order(text))

    def moves(self):
        return (self.mesh.folder / "moves").read_text().splitlines()


@pytest.fixture
def unit(mesh):
    mesh.send_until_live_at(mesh.relays[0])
    return Unit(mesh)


def test_a_number_keeps_its_sign_and_its_point(unit):
    unit.start("valve")
    values = {"valve .5": ".5", "valve -10": "-10", "Valve:-.25!": "-.25", "valve:,5": ",5", "valve, 7.": "7",
              "valve 12:30": "12:30", '{"topic": "valve", "action": "-3"}': "-3", "valve -Half_Open": "half-open",
              "valve ...5": "5", "valve 40:ramp=5": "40", "valve:0:now": "0", f"valve 9 pump-{unit.node.id}=5": "9"}
    for text in values:
        assert unit.ask(text) == "done"
    assert unit.moves() == list(values.values())


def test_no_other_number_passes_for_a_listed_one(unit):
    unit.start("valve", "--actions", "5,-10")
    assert [unit.ask(text) for text in ("-5", "valve .5", "10", "-10")] == ["not understood"] * 3 + ["done"]
    assert unit.moves() == ["-10"]


def test_a_position_heeds_a_start_time_in_text(unit):
    unit.start("gate", "--actions", "open,close", "--safe", "close")
    assert unit.ask("open reason=fire") == "done"
    for text in ("open elsewhere=5", f"open {unit.node.id}=10m"):
        assert unit.ask(text) == "no time for this unit"
    timed = [unit.order(text) for text in (f"open {unit.node.id}=80000", "close *=80000")]
    assert unit.ask("close by=3") == "done"
    assert [unit.outcome(answer) for answer in timed] == ["called off"] * 2
    assert unit.ask(f"close now. reopen gate-9=300 {unit.node.id}=80000") == "done"
    assert unit.moves() == ["open", "close", "close"]


def test_with_no_list_only_a_pair_for_the_unit_is_a_start_time(unit):
    unit.start("valve")
    assert unit.ask("valve 10 *=soon") == "no time for this unit"
    timed = unit.order(f"valve 20 {unit.node.id}=80000")
    assert unit.ask("valve 40 ramp=5") == "done"
    assert (unit.outcome(timed), unit.moves()) == ("called off", ["40"])


def test_a_failed_move_is_reported_though_the_launcher_ignores_its_children(unit):
    launch = ("import os, signal, sys; signal.signal(signal.SIGCHLD, signal.SIG_IGN); "
              "os.execv(sys.argv[1], sys.argv[1:])")
    unit.start("valve", script="exit 1", launcher=(sys.executable, "-c", launch))
    assert unit.ask("valve 5") == "program ended with 1"


def test_the_program_gets_an_action_as_it_was_declared(unit):
    unit.start("gate", "--actions", "gate_up,DOWN", "--safe", "down")
    assert [unit.ask(text) for text in ("Gate-Up", '{"topic": null, "action": "down"}')] == ["done"] * 2
    assert unit.moves() == ["gate_up", "DOWN"]


def test_stop_ends_a_sounding(unit):
    unit.start("siren", "--actions", "sound,stop", "--safe", "stop", "--once",
               script='echo $1 >> moves; [ $1 = stop ] || sleep 600')
    assert unit.ask("stop") == "done"
    sounding = unit.order("sound")
    eventually(lambda: "sound" in unit.moves())
    assert (unit.ask("stop"), unit.outcome(sounding)) == ("done", "stopped")


def test_one_topic_does_not_confirm_for_another(unit):
    unit.start("siren", "--actions", "sound,stop", "--safe", "stop", "--once")
    unit.start("pump", "--actions", "start,stop", "--safe", "stop", script='[ $1 = start ] || { sleep 1; exit 1; }')
    eventually(lambda: len(list(unit.mesh.folder.glob("**/*.act/*.json"))) == 2)
    assert unit.ask("stop") in ("program ended with 1", "pump failed")
