"""The page is a giver like any other, and shows whether units work, where they stand and which command holds."""

import re
import time

import pytest
from live_mesh import eventually
from pages import await_text, text_of, texts_of
from small_cluster import rows_of
from test_board import await_outcome, open_board, press, report, row, site  # noqa: F401
from test_console_page import open_page, send, tone_of_banner, try_again
from test_console_page_faults import await_rows, boot
from test_true_displays import TWO_CONSOLES
from test_unit_conditions import GATE, SIREN
from tokens import now_ms


def stall_next_post(browser):
    """As a proxy might, until the test calls window.release()."""
    browser.execute_script("""const real = window.fetch;
        const released = new Promise((release) => { window.release = release; });
        window.fetch = (path, options) => (options.method === "POST" && path.startsWith("v1/commands")
          ? released.then(() => real(path, { ...options, signal: null })) : real(path, options));""")


def fail_next_post(browser):
    browser.execute_script("""const real = window.fetch;
        window.fetch = (path, options) => (options.method === "POST" && path.startsWith("v1/commands")
          ? (window.fetch = real, Promise.reject(new TypeError("lost"))) : real(path, options));""")


def test_close_and_stop_go_as_urgent_and_all_have_this_browsers_token(site, browser):  # noqa: F811
    open_board(browser, site[1])
    for index, (node, action) in enumerate([(2, "open"), (2, "close"), (4, "sound"), (4, "stop")], 1):
        press(browser, row(node))
        press(browser, f"#actions [value={action}]")
        site[1].log(index)
    entries = site[1].log(4)
    assert [(entry["topic"], entry["urgent"]) for entry in entries] == [
        ("gate", False), ("gate", True), ("siren", False), ("siren", True)]
    assert all(entry["giver"]["token"] and entry["span"]["start"] for entry in entries)
    assert len({entry["giver"]["name"] for entry in entries}) == 1


@pytest.mark.parametrize("site", [TWO_CONSOLES], ids=["two"], indirect=True)
def test_an_open_that_stalls_on_its_way_loses_to_a_later_close_and_says_so(site, browser, cli):  # noqa: F811
    open_board(browser, site[1])
    stall_next_post(browser)
    press(browser, row(2))
    press(browser, "#actions [value=open]")
    await_outcome(browser, "sending")
    time.sleep(1)
    report(site[2], site[5].send("close", targets=2, wait="delivered")["index"], "done", state="close")
    browser.execute_script("window.release()")
    await_outcome(browser, "overtaken", "Another command holds at gate-2.")
    assert [entry["text"] for entry in site[2].call("GET", "/v1/inbox").lines[:-1]] == ["close"]
    await_text(browser, row(2) + " .wanted", "closed")
    await_text(browser, "#headline", "A command was overtaken")
    press(browser, "#chosen-sent .seen")
    eventually(lambda: tone_of_banner(browser) != "bad")

    press(browser, "#other-view")
    await_text(browser, "#log", "superseded at gate-2 by index 1")
    assert text_of(browser, "#commands .state") == "overtaken"
    cli("timeline", site[5].data, "--out", "other.csv", code=4)
    [lost] = [each for each in rows_of(site[1].mesh.folder / "other.csv") if each["text"] == "open"]
    assert (lost["targets"], lost["outcome"]) == ("gate-2", "overtaken") and "by entry 1" in lost["detail"]


@pytest.mark.parametrize("clock_step_s", [0, -3600])
def test_a_retry_has_its_first_trys_deadline_whatever_the_browsers_clock_does(lone_console, browser, clock_step_s):
    open_page(browser, lone_console)
    fail_next_post(browser)
    send(browser, "open", targets="1", expiry="5 s")
    await_rows(browser, ("open", "no answer"))
    time.sleep(6)
    browser.execute_script("const real = Date.now; Date.now = () => real() + arguments[0] * 1000", clock_step_s)
    try_again(browser)
    await_rows(browser, ("open", "unsent"))
    assert lone_console.status()["delivered"] == 0


@pytest.mark.parametrize("clock_step_s", [3, 600])
def test_a_taps_span_covers_a_step_of_the_browsers_clock(lone_console, browser, clock_step_s):
    open_page(browser, lone_console)
    given = browser.execute_script("""return import("./page.js").then(({ moment, readingsAt }) => {
        const [real, before] = [Date.now, readingsAt(moment())];
        Date.now = () => real() + arguments[0] * 1000;
        return [before, readingsAt(moment())];
      })""", clock_step_s)
    before, after = ([int(reading.split(".")[1]) for reading in each.split("..")] for each in given)
    assert after[0] <= now_ms() and after[1] >= before[0] + clock_step_s * 1000 * 0.99


def test_a_command_goes_out_though_the_page_has_the_clock_of_another_boot(lone_console, browser):
    open_page(browser, lone_console)
    browser.execute_script("""const real = window.fetch;
        window.fetch = (path, options) => (options.method === "POST" ? real(path, options) : new Promise(() => {}));
        return import("./page.js").then(({ call }) => {
          const frozen = window.fetch;
          window.fetch = async () => new Response("", { headers: { "Emberline-Clock": "0123456789abcdef.5" } });
          return call("v1/status").finally(() => { window.fetch = frozen; });
        });""")
    send(browser, "close", targets="1")
    [entry] = lone_console.log(1)
    assert entry["span"]["start"] and not text_of(browser, "#send-answer")


def test_a_retired_gate_an_unknown_id_a_missing_topic_and_a_sentence_are_refused(site, browser, cli):  # noqa: F811
    cli("provision", "nodes.csv", "--retire", 7, "--data", site[1].data)
    for text, targets, why in [("close", "7", "retired"), ("close", "gate-7", "retired"), ("close", "99", "99"),
                               ("sound", "gate-2", "siren"), ("open only for engines", "5", "no command")]:
        browser.get("about:blank")
        open_page(browser, site[1])
        send(browser, text, targets=targets)
        await_text(browser, "#send-answer", "Not sent")
        assert why in text_of(browser, "#send-answer")
    assert all(entry["verdict"] == "order" for entry in site[1].call("GET", "/v1/log").lines)


@pytest.mark.parametrize("site", [TWO_CONSOLES.replace("gate-2,gate", "gate-2,gate siren")], ids=["two"], indirect=True)
def test_another_console_shows_each_topic_a_hand_opened_gate_and_a_dead_program(site, browser):  # noqa: F811
    def act(node, options):
        return site[node].mesh.spawn("act", *options, "--within", 3600, "--data", site[node].data, "--", "true")

    for node in 2, 3, 4, 7:
        boot(site[node])  # which ends the fixture's stand-in for a program
    programs = {(node, options[0]): act(node, options)
                for node, options in [(2, GATE), (2, SIREN), (3, GATE), (4, SIREN), (7, GATE)]}
    for text, targets in ("sound", "zone:west"), ("close", "zone:west,zone:east"):
        site[1].send(text, targets=targets, wait="confirmed")
    open_board(browser, site[5])
    await_text(browser, "#headline", "All 7 units were well")
    assert re.search(r"gate\s+wanted\s+closed.*reported\s+closed.*siren\s+wanted\s+sound.*reported\s+done",
                     text_of(browser, row(2)), re.DOTALL)

    site[7].call("POST", "/v1/state", state="open")
    programs[2, "siren"].kill()
    eventually(lambda: sorted(texts_of(browser, ".unit .state.bad")) == ["not as wanted", "not ready"])
    assert "no program is running for its siren" in text_of(browser, row(2))
    assert re.search(r"wanted\s+closed.*reported\s+open", text_of(browser, row(7)), re.DOTALL)
    assert tone_of_banner(browser) == "bad"


@pytest.mark.parametrize("lost", ["mesh", "unit-rows"])  # drawn before the banner, and after it
def test_a_fault_of_the_page_is_called_that_and_never_leaves_the_banner_green(lone_console, browser, lost):
    open_board(browser, lone_console)
    await_text(browser, "#headline", "This unit is well")
    browser.execute_script("window.lost = document.getElementById(arguments[0]); window.lost.id = ''", lost)
    await_text(browser, "#headline", "This page has a fault")
    assert tone_of_banner(browser) == "bad"
    browser.execute_script("window.lost.id = arguments[0]", lost)
    await_text(browser, "#headline", "This unit is well")


def test_the_banner_says_how_old_its_news_of_the_units_is(site, browser):  # noqa: F811
    open_board(browser, site[1])
    await_text(browser, "#census-age", "Units as heard up to")
    browser.execute_script("""const real = window.fetch;
        window.fetch = async (path, options) => {
          const text = await (await real(path, options)).text();
          return new Response(text.replace(/("node":6,.*"heard_age_s"):[\\d.]+/, "$1:300")
            .replace(/("node":6,.*"state_age_s"):[\\d.]+/, "$1:300"));
        };""")
    await_text(browser, "#census-age", "up to 5 min ago")
