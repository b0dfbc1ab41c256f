"""The example gate controller, across kills."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from live_mesh import eventually
from test_cut_off_units import lose_entry
from test_roster_changes import Field


class Gate:
    def __init__(self, mesh, script, node=None):
        self.mesh, self.script = mesh, script
        self.node = node or mesh.relays[0]
        self.state = mesh.folder / "gate.json"
        self.moves_file = mesh.folder / "moves"
        self.moves_file.touch()
        self.process = None

    def start(self, *options, actuator='echo "$0" >> moves'):
        self.process = self.mesh.spawn(self.script, "--data", self.node.data, "--state", self.state, *options,
                                       "--", "sh", "-c", actuator, program=sys.executable)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def order(self, text, **query):
        return self.mesh.consoles[0].submit(text, targets=self.node.id, **query)

    def await_confirmation(self, answer):
        console = self.mesh.consoles[0]
        eventually(lambda: console.command(answer.json)["confirmed"])

    @property
    def saved(self):
        return self.mesh.folder / "gate.json.act/gate.json"

    def moves(self):
        return self.moves_file.read_text().split()


@pytest.fixture
def gate(mesh, repository):
    mesh.send_until_live_at(mesh.relays[0])
    return Gate(mesh, repository / "examples/gate/gate.py")


def test_each_command_moves_the_gate_once_across_kills_of_controller_and_node(gate):
    gate.start("--open-within", 3600)
    assert gate.order(b"open: gate 3", wait="confirmed").status == 200
    gate.kill()
    gate.mesh.consoles[0].send(b"close: gate 4", targets=4)
    gate.start()
    gate.node.kill()
    gate.node.start()
    assert gate.order(b"Close: gate 3", wait="confirmed").status == 200
    assert gate.moves() == ["open", "close"]


def test_a_kill_in_mid_move_confirms_nothing_and_the_move_is_finished_later(gate):
    gate.start(actuator="kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat)")  # its keeper's parent
    closing = gate.order(b"close", wait="delivered")
    gate.process.wait()
    assert not gate.mesh.consoles[0].command(closing.json)["confirmed"]
    gate.start()
    gate.await_confirmation(closing)
    assert gate.moves() == ["close"]


def test_superseded_and_overridden_commands_never_move_the_gate(gate):
    gate.start("--open-within", 3600)
    gate.node.kill()
    gate.order(b"close")
    gate.order(b"open")
    for _ in range(20):  # so that the catching up comes in several steps
        gate.mesh.consoles[0].send(b"." * 200, wait="queued")
    closing = gate.order(b"close")
    assert gate.order(b"open", if_quiet_since=1).refusal == (409, "overridden")
    gate.node.start()
    gate.await_confirmation(closing)
    assert gate.moves() == ["close"]


def receipt_of(gate, answer):
    def probe():
        [receipt] = gate.mesh.consoles[0].command(answer.json)["receipts"]
        return receipt["state"] == "done" and "done" or receipt.get("reason")

    return eventually(probe)


def test_every_command_is_answered_and_only_the_newest_is_obeyed(gate):
    opening = gate.order(b"open", wait="delivered")
    closing = gate.order(b"Close\r\n", wait="delivered")
    gate.start("--open-within", 3600)
    eventually(gate.moves)
    assert gate.moves() == ["close"]
    assert [receipt_of(gate, answer) for answer in (opening, closing, gate.order(b"shut"))] == [
        "superseded", "done", "not understood"]


def test_a_kill_in_mid_move_ends_the_actuator_and_leaves_the_position_unknown(gate):
    # `timeout` makes a process group of its own.
    gate.start("--open-within", 3600,
               actuator='[ "$0" = close ] || { timeout 600 sleep 600 & echo $! > pid; wait; }')
    assert gate.order(b"close", wait="confirmed").status == 200
    opening = gate.order(b"open")
    pid_file = gate.mesh.folder / "pid"
    motor = Path("/proc", eventually(lambda: pid_file.exists() and pid_file.read_text().strip()), "cmdline")
    gate.kill()
    eventually(lambda: subprocess.run(["grep", "-qs", "sleep", motor]).returncode)
    gate.start("--open-within", 0)
    assert receipt_of(gate, opening) == "interrupted"
    assert json.loads(gate.saved.read_text())["position"] == "unknown"


@pytest.mark.parametrize("ending, motor", [
    (signal.SIGTERM, "sleep 600 & echo $! > pid; wait"), (signal.SIGKILL, "sleep 600 & echo $! > pid; wait"),
    (signal.SIGKILL, "env -i setsid sh -c 'echo $$ > pid; exec sleep 600'")])
def test_no_old_move_goes_on_after_the_controller_was_stopped_by_name(gate, ending, motor):
    gate.start("--open-within", 3600, actuator=f'[ "$0" = close ] || {{ {motor}; }}')
    gate.order(b"open")
    pid_file = gate.mesh.folder / "pid"
    motor = Path("/proc", eventually(lambda: pid_file.exists() and pid_file.read_text().strip()), "cmdline")
    keeper = Path(f"/proc/{gate.process.pid}/task/{gate.process.pid}/children").read_text().split()[0]
    for process in int(keeper), gate.process.pid:
        os.kill(process, ending)
    gate.process.wait()
    if ending == signal.SIGKILL:
        gate.start("--open-within", 0)
    eventually(lambda: subprocess.run(["grep", "-qs", "sleep", motor]).returncode)


def test_without_its_state_it_outlives_a_report_that_contradicts_its_earlier_one(gate):
    gate.start("--open-within", 3600)
    assert gate.order(b"open", wait="confirmed").status == 200
    gate.kill()
    gate.saved.unlink()
    gate.start("--open-within", 0)
    eventually(lambda: gate.process.poll() or gate.saved.exists() and
               (saved := json.loads(gate.saved.read_text()))["cursors"] and not saved["owed"])
    assert gate.process.poll() is None and gate.order(b"close", wait="confirmed").status == 200


def test_a_new_gate_obeys_a_close_that_may_have_waited_since_before_its_installation(gate):
    gate.start()
    assert gate.order(b"close", expiry_s="never", waited_s=86400, wait="confirmed").status == 200
    assert gate.moves() == ["close"]


def test_a_stale_open_is_reported_as_failed(gate):
    gate.start("--open-within", 0)
    assert gate.order(b"open", wait="confirmed").refusal == (409, "failed")
    assert gate.moves() == []


def test_a_cursor_from_another_mesh_hides_no_command_and_restores_no_open(gate):
    gate.start()
    assert gate.order(b"close", wait="confirmed").status == 200
    gate.kill()
    opening = gate.order(b"open", wait="delivered")
    saved = json.loads(gate.saved.read_text())
    foreign = opening.json["cursor"].replace(gate.node.status()["mesh"], "0123456789abcdef")
    gate.saved.write_text(json.dumps({**saved, "cursors": [foreign]}))
    eventually(lambda: gate.node.log(1, start=opening.json["index"])[0]["age_min_s"] > 20)
    gate.start("--open-within", 20)
    assert receipt_of(gate, opening) == "too old"
    assert gate.moves() == ["close"]


def test_a_command_that_the_mesh_held_up_past_its_expiry_never_moves_the_gate(gate, cli):
    console = gate.mesh.consoles[0]
    gate.start()
    assert gate.order(b"close", expiry_s=3600, wait="confirmed").status == 200
    absent = [node for node in gate.mesh.nodes if node not in (console, gate.node)]
    for node in absent:
        node.process.send_signal(signal.SIGSTOP)
    # The medium waits for them at first, and that wait would count towards the command's age.
    stopped = console.status()["mesh_time"]
    eventually(lambda: console.status()["mesh_time"] > stopped + 100)
    sent = cli("send", "open", "--to", gate.node.id, "--expiry", 5, "--wait", "queued", "--data", console.data,
               "--json")
    first = gate.node.log(1, start=gate.node.status()["delivered"])[0]
    eventually(lambda: gate.node.log(1, start=first["index"])[0]["age_s"] > first["age_s"] + 6)
    for node in absent:
        node.process.send_signal(signal.SIGCONT)
    answer = console.call("GET", f"/v1/commands/{sent['ticket']}", wait="confirmed", timeout_s=180)
    assert answer.refusal in ((409, "failed"), (410, "expired"))
    assert gate.moves() == ["close"]


def test_a_command_that_is_logged_in_time_and_reaches_the_gate_past_its_expiry_is_refused_there(gate):
    console, expiry_s = gate.mesh.consoles[0], 60
    gate.start("--open-within", 3600)
    assert gate.order(b"close", wait="confirmed").status == 200
    gate.node.kill()
    console.outlast(5)  # The medium waits for it at first, and that wait would count towards the command's age.
    sent = console.send(b"open", targets=gate.node.id, expiry_s=expiry_s, wait="accepted")
    console.outlast(expiry_s + 1)
    gate.node.start()
    answer = console.call("GET", f"/v1/commands/{sent['ticket']}", wait="confirmed", timeout_s=180)
    assert answer.refusal == (409, "failed") and answer.json["receipts"][0]["reason"] == "too old"
    assert gate.moves() == ["close"]


def test_a_move_that_hangs_is_given_up_and_the_next_command_is_obeyed(gate):
    gate.start("--move-within", 2, actuator='echo "$0" >> moves; if [ "$0" = open ]; then sleep 600; fi')
    opening = gate.order(b"open")
    eventually(gate.moves)
    assert gate.order(b"close", urgent="true", wait="confirmed").status == 200
    assert gate.mesh.consoles[0].command(opening.json)["receipts"] == [
        {"target": gate.node.id, "state": "failed", "reason": "stuck"}]
    assert gate.moves() == ["open", "close"]


@pytest.mark.parametrize("first, last", [("open", "close"), ("close", "open")])
def test_an_emptied_gate_takes_the_last_position_of_its_zone_only_if_that_is_safe(named_mesh, repository, first, last):
    gate, console = Gate(named_mesh, repository / "examples/gate/gate.py"), named_mesh.consoles[0]
    named_mesh.send_until_live_at(gate.node)
    gate.start("--open-within", 3600)
    for text in last, first:
        assert gate.order(text, wait="confirmed").status == 200
    gate.kill()
    gate.node.kill()
    missed = console.send(last, targets="zone:gates")
    gate.saved.unlink()
    shutil.rmtree(gate.node.data)
    gate.node.start()
    gate.start()
    receipt = eventually(lambda: [one for one in console.command(missed)["receipts"] if one["state"] == "done"
                                  or "reason" in one])[0]
    assert receipt.get("reason") == {"close": None, "open": "older than this unit"}[last]
    live = gate.mesh.send_until_live_at(gate.node)
    eventually(lambda: gate.node.log(1, start=live["index"])[0]["age_s"] > 30)  # long enough to have acted again
    assert gate.moves() == [last, first, *["close"] * (last == "close")]


def test_a_gate_goes_on_where_its_node_was_started_at_the_present(gate, cli):
    gate.start()
    assert gate.order(b"close", wait="confirmed").status == 200
    gate.node.kill()
    shutil.rmtree(gate.node.data)
    skipped = gate.order(b"open").json["index"]
    for node in set(gate.mesh.nodes) - {gate.node}:  # so that the entry is history, and no longer live traffic
        node.log(skipped)
        node.stop()
        node.start()
    cli("log", "start-at-present", "--give-up-history", gate.node.id, "--bundle", gate.node.bundle, "--data",
        gate.node.data)
    gate.node.start()
    eventually(lambda: gate.node.status()["caught_up"] and gate.node.status()["first_index"] > skipped)
    assert gate.order(b"close", wait="confirmed").status == 200
    assert gate.moves() == ["close", "close"]


def test_the_table_of_units_shows_the_position_as_soon_as_it_is_confirmed(gate):
    gate.start("--open-within", 3600)
    for position in "close", "open", "close":
        assert gate.order(position, wait="confirmed").status == 200
        row = gate.mesh.consoles[0].call("GET", "/v1/nodes", target=gate.node.id, stale="true").json
        assert row["state"] == position


@pytest.mark.parametrize("text, receipt, moves", [("close", "done", ["close"]), ("open", "may have expired", [])])
def test_after_a_power_cut_an_expiry_is_unknown_so_it_closes_and_does_not_open(gate, text, receipt, moves):
    answer = gate.order(text, expiry_s=3600, wait="delivered")
    for node in gate.mesh.nodes:
        node.kill()
    gate.mesh.start()
    gate.start()
    assert (receipt_of(gate, answer), gate.moves()) == (receipt, moves)


def test_a_close_that_it_missed_outlasts_a_power_cut_to_the_whole_field(gate):
    gate.start("--open-within", 3600)
    assert gate.order(b"open", wait="confirmed").status == 200
    gate.node.kill()
    closing = gate.order(b"close", expiry_s=3600)
    gate.kill()
    for node in gate.mesh.nodes:
        node.kill()
    gate.mesh.start()
    gate.start()
    assert (receipt_of(gate, closing), gate.moves()) == ("done", ["open", "close"])


def test_a_swapped_gate_closes_and_the_old_unit_is_commanded_no_more(make_mesh, cli, repository):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()
    field.rows[8] = "relay,,south"
    field.provision(code=4)
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    field.base.send("open", targets="zone:north", wait="delivered")
    field.gate.kill()
    old = field.gate.bundle, field.gate.data
    field.base.send("close", targets="zone:north")
    field.provision("--replace", field.gate.id)
    field.switch_on(field.gate)
    gate = Gate(field.mesh, repository / "examples/gate/gate.py")
    gate.start()
    assert eventually(gate.moves) == ["close"]

    field.await_enrolment(field.gate)
    gate.kill()
    field.gate.kill()
    field.gate.bundle, field.gate.data = old
    field.gate.start()
    for target in field.gate.id, "zone:north":
        field.gate.log(field.base.send("open: for the new unit", targets=target)["index"])
    eventually(lambda: field.gate.status()["caught_up"])
    assert [line.get("text") for line in field.gate.call("GET", "/v1/inbox").lines] == ["open", "close", None]


def reboot(gate):
    """Its state then looks as it does after a boot of the machine."""
    eventually(lambda: not json.loads(gate.saved.read_text())["owed"])
    gate.kill()
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    gate.saved.write_text(gate.saved.read_text().replace(boot, "earlier"))


def moves_once_settled(gate):
    eventually(lambda: gate.node.status()["caught_up"])
    gate.start("--open-within", 3600)
    time.sleep(15)  # three times its wait for a later command
    return gate.moves()


def test_a_unit_that_takes_another_gates_id_takes_that_gates_position(make_mesh, cli, repository):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()
    gate = Gate(field.mesh, repository / "examples/gate/gate.py")
    field.base.send("close", targets=field.other.id)
    gate.start("--open-within", 3600)
    assert gate.order("open", wait="confirmed").status == 200
    reboot(gate)
    for node in field.gate, field.other:
        node.kill()
    field.provision("--replace", field.other.id)
    field.switch_on(field.other)
    gate.node = field.other
    gate.start()
    eventually(lambda: len(gate.moves()) > 1)
    assert gate.moves() == ["open", "close"]


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_gate_whose_zone_was_closed_while_it_was_retired_does_not_open(make_mesh, cli, repository, comes_back):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()
    gate = Gate(field.mesh, repository / "examples/gate/gate.py")
    gate.start("--open-within", 3600)
    field.base.send("open", targets="zone:north")
    eventually(lambda: gate.saved.exists() and json.loads(gate.saved.read_text())["position"] == "open")
    reboot(gate)
    field.change("--retire", field.gate.id)
    field.gate.log(field.base.send("close", targets="zone:north")["index"])
    if comes_back:
        field.gate.kill()
        gate.saved.unlink()
        field.change("--replace", field.gate.id)
        field.switch_on(field.gate)
        field.await_enrolment(field.gate)
    assert moves_once_settled(gate) == ["open"]
    if comes_back:
        assert gate.order("open", wait="confirmed").status == 200


@pytest.mark.parametrize("expiry_s, moves", [(60, ["open"]), (3600, ["open", "open"])])
def test_a_boot_repeats_an_open_only_until_its_expiry(gate, expiry_s, moves):
    gate.start()
    assert gate.order("close", wait="confirmed").status == 200
    opening = gate.order("open", expiry_s=expiry_s, wait="confirmed")
    assert opening.status == 200
    reboot(gate)
    eventually(lambda: gate.node.log(1, start=opening.json["index"])[0]["age_min_s"] > 60)
    assert moves_once_settled(gate) == ["close", *moves]


def test_a_damaged_entry_that_it_has_read_holds_up_no_later_close(lone_console, repository):
    gate = Gate(lone_console.mesh, repository / "examples/gate/gate.py", lone_console)
    gate.start()
    opening = lone_console.send(b"open *=600", targets=lone_console.id, wait="delivered")
    eventually(lambda: gate.saved.exists() and json.loads(gate.saved.read_text())["commands"])
    gate.kill()
    lone_console.send(b"close", targets=lone_console.id, wait="delivered")
    lose_entry(lone_console, opening["index"])
    gate.start()
    assert eventually(gate.moves) == ["close"]
