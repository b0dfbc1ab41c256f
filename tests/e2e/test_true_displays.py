"""The page, the table of units and TAK neither hide trouble nor make it up."""

import re

import pytest
from live_mesh import eventually
from pages import await_text, text_of
from selenium.webdriver.common.by import By
from test_board import SITE, await_outcome, open_board, press, report, row, site  # noqa: F401
from test_console_page import await_empty_form, open_page, send

TWO_CONSOLES = SITE.replace("5,,relay", "5,,console")
MANY_TOPICS = SITE.replace("gate-2,gate,", "gate-2,gate siren light valve,").replace("4,siren,", "4,siren light,")


def test_a_text_that_is_too_long_stays_to_be_shortened(site, browser):  # noqa: F811
    open_board(browser, site[1])
    press(browser, row(2))
    browser.execute_script("""document.querySelector("#other input").value = "close: ".padEnd(1025, "x");
        document.querySelector("#other").requestSubmit();""")
    await_text(browser, "#chosen-problem", "Not sent")
    assert browser.find_element(By.CSS_SELECTOR, "#other input").get_attribute("value")


def test_the_second_half_of_a_double_tap_on_send_complains_of_nothing(lone_console, browser):
    open_page(browser, lone_console)
    send(browser, "close")
    await_empty_form(browser)
    browser.execute_script("document.addEventListener('invalid', () => { window.complained = true; }, true)")
    press(browser, "#send-button")
    assert not browser.execute_script("return window.complained") and not text_of(browser, "#send-answer")


def test_a_siren_is_not_wanted_closed_once_its_zones_gates_have_moved(site, browser, cli, tmp_path):  # noqa: F811
    console = site[1]
    close = console.send("close", targets="zone:west", wait="accepted")
    for gate in 2, 3:
        report(site[gate], close["index"], "done")
    eventually(lambda: console.command(close)["confirmed"])
    (tmp_path / "moved.csv").write_text(SITE.replace("gate,west", "gate,east"))
    cli("provision", "moved.csv", "--rename", "--data", console.data)
    eventually(lambda: console.call("GET", "/v1/nodes", target=4).json.get("last_command"))
    open_board(browser, console)
    await_text(browser, row(4), "siren-4")
    assert re.fullmatch(r"wanted\s+nothing yet\s*", text_of(browser, row(4) + " .wanted"))


def labels_in_tak(console, name):
    """Gives a function that reads the unit's label from a new table."""
    for node in console.mesh.nodes:
        node.attend()

    def read():
        feed = console.mesh.spawn("bridge", "--cot", "-", "--data", console.data)
        label = next(found[1] for line in feed.stdout if (found := re.search(f'callsign="{name}:? ?(.*?)"', line)))
        feed.kill()
        return label

    return read


@pytest.mark.parametrize("site", [MANY_TOPICS], ids=["many"], indirect=True)
@pytest.mark.parametrize("is_watched", [False, True])
def test_no_later_command_but_a_position_hides_a_gates_failed_close(site, browser, cli, is_watched):  # noqa: F811
    console, gate, label = site[1], site[2], labels_in_tak(site[1], "gate-2")
    report(gate, console.send("close", targets=2, wait="accepted")["index"], "failed", state="open")
    for text, targets in [("sound", "zone:west"), ("stop", "zone:west"), ("light on", 2), ("sound", "zone:west,4"),
                          ('{"topic": "valve", "action": "close"}', 2), ("siren sound", 2)]:
        index = console.send(text, targets=targets, wait="delivered")["index"]
        report(gate, index, "done")
        if is_watched:
            eventually(lambda: label() == "FAILED")
    assert console.submit("open", targets=2, if_quiet_since=0).json["error"] == "overridden"
    eventually(lambda: label() == "FAILED")
    assert 'failed: "close"; then' in cli("nodes", "gate-2", "--data", console.data, code=1).stdout
    open_board(browser, console)
    await_text(browser, row(2) + " .state", "failed")
    report(gate, console.send("close", targets=2, wait="accepted")["index"], "done", state="close")
    await_text(browser, row(2) + " .state", "closed")


def wanted_after(console, unit, text, outcome, state):
    command = console.send(text, targets=unit.id, wait="delivered")
    assert unit.call("POST", "/v1/state", state=state).status == 200  # of the whole unit
    report(unit, command["index"], outcome)
    eventually(lambda: console.command(command)["receipts"][0]["state"] == outcome)
    eventually(lambda: console.call("GET", "/v1/nodes", target=unit.id).json["state"] == state)
    return console.call("GET", "/v1/nodes", target=unit.id).json["wanted"]["text"]


@pytest.mark.parametrize("site", [MANY_TOPICS], ids=["many"], indirect=True)
def test_a_failure_stays_until_the_next_command_of_its_own_topic(site):  # noqa: F811
    for node in site.values():
        node.attend()
    for unit, failing, other, cure, state in [
            (2, "close", "light on", "gate half", "gate half, light on"),
            (2, "gate open", "siren sound", "close", "closed"),
            (2, "valve 40", "close", "valve 50", "gate close, valve 50"), (2, "shut", None, "door close", "closed"),
            (4, "sound", "light on", "stop", "light on"), (4, "sound", "light off", "siren wail", "light off")]:
        assert wanted_after(site[1], site[unit], failing, "failed", "unknown") == failing
        assert not other or wanted_after(site[1], site[unit], other, "done", "unknown") == failing
        wanted_after(site[1], site[unit], cure, "done", state)
        assert site[1].call("GET", "/v1/nodes", target=unit).json["condition"] != "failed"


@pytest.mark.parametrize("site", [TWO_CONSOLES], ids=["two"], indirect=True)
def test_tak_does_not_vouch_for_a_gate_that_another_console_has_moved(site):  # noqa: F811
    label = labels_in_tak(site[1], "gate-2")
    site[2].call("POST", "/v1/state", state="close")
    eventually(lambda: label() == "close")
    index = site[5].send("open", targets=2, wait="accepted")["index"]
    site[1].log(index)
    assert label().startswith("UNCONFIRMED")
    report(site[2], index, "done", state="open")
    eventually(lambda: label() == "open")


def test_tak_does_not_vouch_for_a_gate_that_has_raised_an_event_since_its_report(site):  # noqa: F811
    label = labels_in_tak(site[1], "gate-2")
    report(site[2], site[1].send("close", targets=2)["index"], "done", state="closed")
    eventually(lambda: label() == "closed")
    eventually(lambda: site[1].call("GET", "/v1/nodes", target=2, wait="true").json["condition"] == "well")
    site[2].call("POST", "/v1/events", "forced", wait="true")
    assert label().startswith("UNCONFIRMED")
    eventually(lambda: label() == "closed")


def test_a_zones_stop_is_done_once_its_sirens_have_stopped(site, browser):  # noqa: F811
    open_board(browser, site[1])
    press(browser, ".zone[value=west]")
    press(browser, "#actions [value=stop]")
    await_outcome(browser, "sent", "0 of 1 siren done")
    report(site[4], 1, "done")
    await_outcome(browser, "done", "1 of 1 siren done")
    report(site[2], 1, "failed")
    await_outcome(browser, "failed", "Failed at gate-2")


def test_a_retry_at_an_emptied_console_has_its_first_trys_time(lone_console, browser):
    open_page(browser, lone_console)
    command = {**lone_console.send("close"), "repeat": True, "time": "2030-01-01T12:34:56Z"}
    shown, first = browser.execute_script("""const [command] = arguments;
        return Promise.all([import("./recent.js"), import("./page.js")]).then(([{ drawOutcome }, { timeOfDay }]) =>
          [drawOutcome({ command, press: { time: 1e12 } }, true).textContent, timeOfDay(1e12)]);""", command)
    assert first in shown


def test_a_refused_report_leaves_the_units_state(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    [entry] = gate.log(1, console.send("close", targets=gate.id, wait="accepted")["index"])
    eventually(lambda: gate.status()["caught_up"])
    assert gate.call("POST", f"/v1/log/{entry['cursor']}/failed", state="jammed").status == 200
    assert gate.call("POST", f"/v1/log/{entry['cursor']}/done", state="closed").status == 409
    gate.call("POST", "/v1/state", battery=42)
    row = eventually(lambda: (row := console.call("GET", "/v1/nodes", target=gate.id).json)["battery"] == 42 and row)
    assert row["state"] == "jammed"


@pytest.mark.parametrize("site", [MANY_TOPICS], ids=["many"], indirect=True)
def test_a_zones_stop_awaits_a_gate_that_has_a_siren(site, browser):  # noqa: F811
    report(site[2], site[1].send("sound", targets="zone:west", wait="accepted")["index"], "done")
    open_board(browser, site[1])
    press(browser, ".zone[value=west]")
    press(browser, "#actions [value=stop]")
    report(site[4], 2, "done")
    await_outcome(browser, "sent", "1 of 2 units done. No report yet from gate-2")
