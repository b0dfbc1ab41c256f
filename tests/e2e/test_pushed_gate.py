"""A gate that is pushed open reads `astray` and raises an event, whatever has come since its "close"."""

import shutil

import pytest
from live_mesh import PATIENCE_S, eventually
from test_later_holds import GATE, site  # noqa: F401


@pytest.fixture
def closed(site):  # noqa: F811
    site.base.send("close", targets=GATE, wait="confirmed")
    return site


def row_at(console):
    return console.call("GET", "/v1/nodes", target=GATE, wait="true", timeout_s=PATIENCE_S).json


def push_open(field):
    def is_told():
        field.gate.call("POST", "/v1/state", state="open", topic="gate")
        return "gate is open, not close" in [event["text"] for event in field.truck.call("GET", "/v1/events").lines]

    eventually(is_told)
    eventually(lambda: (row := row_at(field.truck))["condition"] == "astray" and row["wanted"]["text"] == "close")


def test_behind_a_step_that_waits(closed):
    closed.base.send("open *=3000", targets=GATE, wait="delivered")
    eventually(lambda: row_at(closed.truck)["condition"] == "scheduled")
    push_open(closed)


def test_after_a_call_off(closed):
    closed.base.send("open *=3000: run 7 step 1", targets=GATE, wait="delivered")
    closed.base.send("gate call-off: run 7 step 1", targets=GATE, wait="confirmed")
    push_open(closed)


def test_after_its_node_is_emptied(closed):
    closed.gate.stop()
    shutil.rmtree(closed.gate.data)
    closed.gate.start()
    push_open(closed)


def test_after_more_tests_than_its_node_keeps_outcomes_and_a_restart(closed):
    for number in range(300):
        last = closed.base.send(f"gate-test test: {number}", targets=GATE, topic="gate-test", wait="queued",
                                expiry_s="never")
    closed.fate(closed.base, last)
    closed.gate.stop()
    closed.gate.start()
    push_open(closed)


def test_a_new_unit_that_refuses_an_open_does_not_read_done(site):  # noqa: F811
    site.base.send("open", targets=GATE, wait="confirmed")
    site.gate.kill()
    site.change("--replace", GATE)
    site.switch_on(site.gate)
    site.await_enrolment(site.gate)
    site.start_act(site.gate)
    eventually(lambda: row_at(site.base)["condition"] == "failed")


def test_a_reports_state_is_its_own_topics(site):  # noqa: F811
    base, unit = site.base, site.relay
    site.rows[unit.id] = "gate valve,dam,"
    site.change("--rename")
    index = base.send("valve shut", targets=unit.id, wait="delivered")["index"]
    assert unit.call("POST", "/v1/state", state="open", topic="gate").status == 200
    eventually(lambda: unit.call("POST", f"/v1/log/{index}/done", state="closed").status == 200)
    assert [unit.call("POST", "/v1/state", topic=topic).json["state"] for topic in ("gate", "valve")] == [
        "open", "closed"]
