"""Every console says whether a gate or a siren works, where it stands, and what it did."""

import contextlib
import signal
import time

import pytest
from live_mesh import LiveMesh, eventually

GATE = ("gate", "--actions", "open,close", "--safe", "close")
SIREN = ("siren", "--actions", "sound,stop", "--safe", "stop", "--once")


class Site:
    def __init__(self, mesh):
        self.mesh = mesh
        self.sender, self.other = mesh.consoles
        self.gate, self.siren, self.both, self.relay = mesh.relays

    def act(self, node, *options, script="true"):
        return self.mesh.spawn("act", *options, "--within", 3600, "--data", node.data, "--", "sh", "-c", script)

    def confirm(self, text, targets):
        return self.sender.send(text, targets=targets, wait="confirmed")

    def row(self, console, node):
        answer = console.call("GET", "/v1/nodes", target=node.id, wait="true")
        return answer.json if answer.status == 200 else {}

    def await_condition(self, node, condition):
        """At both consoles. Gives the row of the one that sends nothing."""
        def probe(console):
            row = self.row(console, node)
            return row.get("condition") == condition and row

        return [eventually(lambda: probe(console)) for console in self.mesh.consoles][-1]

    def await_event(self, node, text):
        for console in self.mesh.consoles:
            eventually(lambda: text in events_of(node, console))


def events_of(node, console):
    return [event["text"] for event in console.call("GET", "/v1/events").lines if event["node"] == node.id]


@pytest.fixture
def site(emberline, tmp_path):
    with contextlib.closing(LiveMesh(emberline, tmp_path, consoles=2, relays=4,
                                     labels={3: "g3,town", 4: "s4,town", 5: "b5,town"},
                                     kinds={3: "gate", 4: "siren", 5: "gate siren", 6: "relay"})) as mesh:
        mesh.start_medium()
        mesh.start()
        for node in mesh.relays:
            mesh.send_until_live_at(node)
        yield Site(mesh)


def metric(node, name):
    lines = node.call("GET", "/metrics").body.decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"emberline_{name} "))


def test_a_posted_state_outlives_the_guess_of_act_and_alerts_every_console(site, cli):
    act = site.act(site.gate, *GATE)
    site.confirm("close", "g3")
    assert site.gate.call("POST", "/v1/state", state="open").status == 200
    site.await_event(site.gate, "gate is open, not close")
    time.sleep(6)  # act posts its guess every 5 s
    act.kill()
    act.wait()
    site.gate.kill()
    site.gate.start()
    site.act(site.gate, *GATE)
    row = site.await_condition(site.gate, "astray")
    assert (row["state"], row["wanted"]["action"], row["by_topic"][0]["side"]) == ("open", "close", "open")
    assert "NOT AS WANTED" in cli("nodes", "g3", "--no-wait", "--data", site.other.data, code=1).stdout
    assert (metric(site.gate, "topics_astray"), metric(site.other, 'units{condition="astray"}')) == (1, 1)

    site.confirm("close", "g3")
    assert site.await_condition(site.gate, "well")["state"] == "close"
    assert metric(site.gate, "topics_astray") == 0


def test_a_state_that_was_posted_just_before_its_node_died_stands_until_the_next_move(site):
    act = site.act(site.gate, *GATE)
    site.confirm("close", "g3")
    act.send_signal(signal.SIGSTOP)  # so only the node learns of it
    for state in "ajar", "open":  # the second comes before `act` has told the new boot anything
        assert site.gate.call("POST", "/v1/state", state=state).status == 200
        site.gate.kill()
        site.gate.start()
        assert site.gate.call("POST", "/v1/state", topic="gate").json["state"] == state
    act.send_signal(signal.SIGCONT)
    assert site.await_condition(site.gate, "astray")["state"] == "open"
    site.confirm("close", "g3")
    assert site.await_condition(site.gate, "well")["state"] == "close"

    site.gate.set_disk_full(True)
    assert site.gate.call("POST", "/v1/state", state="open").refusal == (503, "disk_failing")


def test_a_sensors_reading_does_not_outlive_its_node(site):
    for options in (), ("--sense", "echo closed"):
        act = site.act(site.gate, *GATE, *options)
        site.confirm("close", "g3")
        act.kill()
        act.wait()
    site.gate.stop()
    site.gate.start()
    assert site.gate.call("POST", "/v1/state", topic="gate").json["state"] is None


def test_a_unit_that_has_raised_an_event_is_not_well_by_its_earlier_report(site):
    site.act(site.gate, *GATE)
    site.confirm("close", "g3")
    site.await_condition(site.gate, "well")
    site.gate.call("POST", "/v1/state", state="open")
    site.gate.call("POST", "/v1/events", "forced", wait="true")
    site.await_event(site.gate, "forced")
    for console in site.mesh.consoles:
        assert console.call("GET", "/v1/nodes", target="g3").json["condition"] in ("unchecked", "astray")
    site.await_condition(site.gate, "astray")


def test_a_gate_of_no_kind_is_not_ready_if_its_act_does_not_come_back_with_it(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    act = mesh.spawn("act", *GATE, "--data", gate.data, "--", "true")
    console.send("close", targets=gate.id, wait="confirmed")
    act.kill()
    gate.stop()
    gate.start()
    eventually(lambda: console.call("GET", "/v1/nodes", target=gate.id, wait="true").json["condition"] == "not_ready")


def test_a_sensor_gives_the_true_position_and_fails_a_move_that_does_not_reach_it(site):
    position = site.mesh.folder / "position"
    position.write_text("open\n")
    site.act(site.gate, *GATE, "--sense", "cat position", "--timeout", 5,
             script="[ -e jammed ] || echo closed > position")
    site.confirm("close", "g3")
    assert site.await_condition(site.gate, "well")["state"] == "closed"
    position.write_text("half open\n")
    assert site.await_condition(site.gate, "astray")["state"] == "half open"
    (site.mesh.folder / "jammed").touch()
    answer = site.sender.submit("close", targets="g3", wait="confirmed")
    assert answer.refusal == (409, "failed")
    assert site.await_condition(site.gate, "failed")["wanted"]["reason"] == "sensor says half open"
    position.unlink()
    eventually(lambda: site.row(site.other, site.gate)["state"] == "unknown")


def test_a_unit_is_ready_only_while_each_of_its_acts_is_attached(site, cli):
    gate = site.act(site.gate, *GATE)
    site.act(site.both, *GATE)
    siren = site.act(site.both, *SIREN)
    assert site.await_condition(site.siren, "not_ready")["ready"] is False
    assert site.await_condition(site.relay, "well")["ready"] is None
    site.confirm("close", "zone:town")
    assert all(site.await_condition(node, "well")["ready"] for node in (site.gate, site.both))
    cli("nodes", "g3", "--no-wait", "--data", site.other.data)

    gate.kill()
    siren.send_signal(signal.SIGSTOP)
    site.await_condition(site.gate, "not_ready")
    row = site.await_condition(site.both, "not_ready")
    assert (row["condition_topic"], [topic["ready"] for topic in row["by_topic"]]) == ("siren", [True, False])
    assert "NOT READY" in cli("nodes", "g3", "--no-wait", "--data", site.other.data, code=1).stdout
    assert metric(site.gate, "topics_not_ready") == 1
    site.await_event(site.gate, "gate is not ready")
    site.await_event(site.siren, "siren is not ready")  # though its program has never run
    assert not events_of(site.relay, site.other)
    siren.send_signal(signal.SIGCONT)
    site.await_condition(site.both, "well")


def test_any_follower_of_the_inbox_makes_a_unit_ready(site):
    with site.siren.open("GET", "/v1/inbox", follow="true"):
        time.sleep(16)  # longer than one request counts
        assert site.await_condition(site.siren, "well")["ready"] is True
        assert metric(site.siren, "topics_not_ready") == 0


def test_an_act_whose_topic_the_kind_lacks_raises_an_alarm(site):
    site.act(site.gate, "pump")
    eventually(lambda: any("Add pump to its kind" in alarm for alarm in site.gate.status()["alarms"]))


def test_another_console_has_the_outcome_of_each_topic(site):
    site.act(site.gate, *GATE)
    site.act(site.siren, *SIREN)
    site.act(site.both, *GATE)
    site.act(site.both, *SIREN, script="[ ! -e iced ]")
    site.sender.send("sound", targets="zone:town")
    site.sender.send("close", targets="zone:town")
    for node, actions in (site.gate, ["close"]), (site.siren, ["sound"]), (site.both, ["close", "sound"]):
        wanted = [topic["wanted"] for topic in site.await_condition(node, "well")["by_topic"]]
        assert [(each["action"], each["receipt"]) for each in wanted] == [(action, "done") for action in actions]

    (site.mesh.folder / "iced").touch()
    assert site.sender.submit("sound", targets="b5", wait="confirmed").refusal == (409, "failed")
    site.confirm("open", "b5")
    row = site.await_condition(site.both, "failed")
    assert (row["condition_topic"], row["wanted"]["text"], row["last_command"]["text"]) == ("siren", "sound", "open")


def test_a_long_horn_is_done_once_it_sounds_and_is_not_killed_as_stuck(site):
    site.act(site.siren, *SIREN, script='[ $0 = stop ] || { sleep 33; touch sounded; sleep 600; }')
    sounding = site.confirm("sound", "s4")
    assert not (site.mesh.folder / "sounded").exists()
    eventually((site.mesh.folder / "sounded").exists)
    site.confirm("stop", "s4")
    assert site.sender.command(sounding)["confirmed"]
    no_program = {(site.gate.id, "gate is not ready"), (site.both.id, "gate is not ready"),
                  (site.both.id, "siren is not ready")}
    assert {(event["node"], event["text"]) for event in site.sender.call("GET", "/v1/events").lines} <= no_program
