"""The page and TAK stay true when units, names or rows change under them."""

import shutil

import pytest
from live_mesh import eventually
from pages import await_text, text_of
from test_board import SITE, open_board, press, report, row, site  # noqa: F401
from test_console_page import open_page, send
from test_true_displays import TWO_CONSOLES, labels_in_tak


def trade_names(cli, console, roster):
    """Those of gates 2 and 7."""
    traded = roster.replace("2,gate-2", "2,gate-7").replace("7,gate-7", "7,gate-2")
    (console.mesh.folder / "traded.csv").write_text(traded)
    cli("provision", "traded.csv", "--rename", "--data", console.data)


def logged(browser, console):
    browser.get("about:blank")
    open_page(browser, console)
    await_text(browser, "#log", "close")
    return text_of(browser, "#log")


@pytest.mark.parametrize("evidence", ["report", "state"])
def test_the_old_units_done_does_not_vouch_for_a_swapped_gate(site, cli, evidence):  # noqa: F811
    console, gate = site[1], site[2]

    def receipt():
        return console.call("GET", "/v1/nodes", target=2).json["wanted"]["receipt"]

    close = console.send("close", targets=2, wait="accepted")
    report(gate, close["index"], "done", state="close")
    eventually(lambda: console.command(close)["confirmed"])
    gate.kill()
    cli("provision", "nodes.csv", "--replace", 2)
    shutil.rmtree(gate.data)
    gate.start()
    eventually(lambda: receipt() == "unknown")
    assert console.command(close)["confirmed"]
    if evidence == "report":
        report(gate, close["index"], "done")
    else:
        gate.call("POST", "/v1/state", state="close")
    eventually(lambda: receipt() == "done")


def test_tak_says_that_a_gate_with_no_state_owes_its_close(site):  # noqa: F811
    label = labels_in_tak(site[1], "gate-2")
    index = site[1].send("close", targets=2, wait="delivered")["index"]
    eventually(lambda: label() == "UNCONFIRMED")
    report(site[2], index, "done")
    eventually(lambda: label() == "")


def test_an_event_and_a_command_keep_their_units_name_on_the_page(site, browser, cli):  # noqa: F811
    console, gate = site[1], site[2]
    close = console.send("close", targets="gate-2", wait="accepted")
    report(gate, close["index"], "done")
    eventually(lambda: b'"done"' in console.call("GET", "/v1/log", record="true").body)
    gate.call("POST", "/v1/events", "fire")
    eventually(lambda: console.call("GET", "/v1/events").lines)
    trade_names(cli, console, SITE)
    open_board(browser, console)
    await_text(browser, row(2), "gate-7")
    await_text(browser, "#event-rows", "fire")
    assert "gate-7 (was gate-2)" in text_of(browser, "#event-rows")
    assert "to gate-2" in logged(browser, console)


@pytest.mark.parametrize("site", [TWO_CONSOLES], indirect=True, ids=["two consoles"])
def test_another_consoles_command_keeps_its_targets_name_on_the_page(site, browser, cli):  # noqa: F811
    site[5].send("close", targets="gate-2", wait="delivered")
    trade_names(cli, site[1], TWO_CONSOLES)
    assert "to gate-2" in logged(browser, site[1])


@pytest.mark.parametrize("site", [SITE.replace("gate-2", "Node 7")], indirect=True, ids=["node 7"])
def test_the_form_takes_a_name_in_any_case_before_an_id(site, browser):  # noqa: F811
    open_page(browser, site[1])
    eventually(lambda: browser.execute_script("return document.querySelector('#known-targets option')"))
    send(browser, "close", targets="node 7")
    assert site[1].log(1)[0]["targets"] == [2]


@pytest.mark.parametrize("site", [SITE.replace("gate-2", "Door -1"), SITE.replace("gate-2", "Gate-7")], indirect=True,
                         ids=["minus sign", "twin"])
def test_the_page_closes_a_gate_with_an_awkward_name(site, browser):  # noqa: F811
    open_board(browser, site[1])
    press(browser, row(2))
    press(browser, "#actions button[value='close']")
    assert site[2].log(1)[0]["targets"] == [2]


def test_seen_dismisses_only_the_events_that_were_shown(lone_console, browser):
    for text in ["fire", *(f"gust {number}" for number in range(50))]:
        eventually(lambda: lone_console.call("POST", "/v1/events", text).status == 200)
    open_board(browser, lone_console)
    await_text(browser, "#event-rows", "and 1 earlier")
    press(browser, "#events-seen")
    assert "fire" in text_of(browser, "#event-rows")
