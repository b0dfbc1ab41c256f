"""On a phone, the page never hides a cut, a lost answer or an unseen warning."""

import re

import pytest
from crew_site import await_run
from live_mesh import eventually
from pages import (aim_at, await_banner, await_text, banner_lines, is_wider_than_phone, lose_next_answer, tap, text_of,
                   texts_of)
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By
from test_board import open_board, press, row
from test_console_page import cut_link
from test_console_page_faults import boot
from test_sectors import step, trucks  # noqa: F401
from test_warnings import warnings

LEAVE = "LEAVE NOW"


def cut_off(console):
    for node in console.mesh.nodes:
        if node is not console:
            node.kill()


def warn_from(browser, text):
    browser.execute_script("""document.getElementById("crews").hidden = false;
        document.getElementById("warn-text").value = arguments[0];""", text)
    press(browser, "#warn button")


def test_a_warning_a_cut_and_a_lost_command_hide_none_of_each_other(trucks, browser):  # noqa: F811
    base, truck, _ = trucks
    step(truck, "take")
    base.send(LEAVE, topic="message")
    truck.send("one", subject="water", wait="delivered")
    assert truck.submit("two", subject="water", if_quiet_since=0).json["error"] == "overridden"
    open_board(browser, truck)
    press(browser, "#show-crews")
    await_text(browser, "#sector-rows .state", "yours")
    await_banner(browser, f"{LEAVE} · truck-1", "A command has failed")

    cut_off(truck)
    lines = f"{LEAVE} · truck-1", "May not be yours now: sector-3", "A command has failed"
    await_banner(browser, "Cut off from the mesh", *lines)
    assert texts_of(browser, "#sector-rows .state") == ["unconfirmed"] and "out of touch" in text_of(browser, "#crews")
    assert not is_wider_than_phone(browser)
    cut_link(browser, lets_posts_arrive=False, says_so="#headline")
    await_banner(browser, "This node does not answer.", *lines)


def test_the_page_says_when_it_may_lack_warnings(trucks, browser):  # noqa: F811
    base, truck, _ = trucks
    open_board(browser, truck)
    for number in range(129):  # one more than a console lists
        last = base.send(f"w{number}", topic="message", targets=truck.id, wait="queued")
    eventually(lambda: base.command(last)["index"])
    eventually(lambda: "Warnings may be missing here" in banner_lines(browser))
    for warning in truck.call("GET", "/v1/warnings").lines:
        truck.call("POST", f"/v1/log/{warning['cursor']}/done")
    eventually(lambda: not text_of(browser, "#warnings"))
    assert "Warnings may be missing here" in banner_lines(browser)


def test_a_warning_sounds_with_no_repeating_timer(trucks, browser):  # noqa: F811
    """As in a tab that has been hidden for a minute."""
    base, truck, _ = trucks
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """window.setInterval = () => 0;
        OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => { window.hasRung = true; };"""})
    open_board(browser, truck)
    tap(browser, aim_at(browser, "#standing"))
    base.send(LEAVE, topic="message")
    eventually(lambda: browser.execute_script("return window.hasRung"))


def test_the_details_have_seen_and_a_refused_warning_stays_in_its_box(trucks, browser):  # noqa: F811
    base, truck, _ = trucks
    base.send(LEAVE, topic="message")
    open_board(browser, truck)
    warn_from(browser, "x" * 5000)
    await_text(browser, "#warn-problem", "Not sent")
    assert browser.execute_script("return document.getElementById('warn-text').value") == "x" * 5000
    press(browser, "#other-view")
    press(browser, "#details #warning-rows button")
    eventually(lambda: warnings(truck) == [])


def see_all(console):
    for warning in eventually(lambda: console.call("GET", "/v1/warnings", stale="true").lines):
        console.call("POST", f"/v1/log/{warning['cursor']}/done")


def test_a_sender_keeps_sight_of_who_has_not_seen_its_warning(trucks, browser):  # noqa: F811
    base, second, third = trucks
    open_board(browser, base)
    warn_from(browser, LEAVE)
    see_all(second)
    base.send("gate close", targets="gate-6", wait="confirmed")
    await_text(browser, "#recent", "gate close")
    await_text(browser, "#owed", "Seen by truck-2. Not seen yet by truck-3.")
    assert "Not seen yet by truck-3" in banner_lines(browser)
    see_all(third)
    eventually(lambda: "Not seen" not in text_of(browser, "body"))

    warn_from(browser, "nobody looks")
    press(browser, "#owed .seen")
    eventually(lambda: "Not seen" not in text_of(browser, "#banner"))


def lose_next_request(browser):
    """Of the crew's. The page checks the links by itself."""
    browser.execute_script("""const real = window.fetch;
        window.fetch = async (path, options) => {
          if (options.method !== "POST" || path.startsWith("v1/links")) {
            return real(path, options);
          }
          window.fetch = real;
          throw new TypeError("the request was lost");
        };""")


def run_plan(browser, name):
    press(browser, f"#plan-buttons [value={name}]")
    press(browser, "#yes")


def test_a_plan_that_was_lost_stands_after_a_reload_and_no_repeat_starts_it(trucks, browser):  # noqa: F811
    base = trucks[0]
    open_board(browser, base)
    lose_next_request(browser)
    run_plan(browser, "slow")
    await_text(browser, "#owed", "may or may not")
    browser.refresh()
    await_text(browser, "#banner.bad", "Outcome unknown: Run slow")
    press(browser, "#owed .again")
    await_text(browser, "#owed", "No such run has gone out")
    assert base.call("GET", "/v1/runs").lines == []
    press(browser, "#owed [data-means=dismiss]")
    eventually(lambda: "unknown" not in text_of(browser, "#banner"))


def test_a_plan_whose_answer_was_lost_gets_its_card_and_a_lost_call_off_is_tried_again(trucks, browser):  # noqa: F811
    base = trucks[0]
    open_board(browser, base)
    lose_next_answer(browser)
    run_plan(browser, "slow")
    eventually(lambda: browser.execute_script("return sessionStorage.getItem('touched-runs')"))
    await_text(browser, "#runs h2", "running")
    await_text(browser, "#recent", "close after 3000 s")
    await_text(browser, row(5), "sound after 3000 s")
    assert not text_of(browser, "#owed") and not re.findall(r".*(?:\{|\*=| step ).*", text_of(browser, "body"))

    lose_next_request(browser)
    press(browser, "#runs [data-means='Call off']")
    await_text(browser, "#owed", "may or may not")
    browser.refresh()
    await_text(browser, "#banner.bad", "Outcome unknown: Call off slow")
    press(browser, "#owed .again")
    await_text(browser, "#runs h2", "called off")
    eventually(lambda: not text_of(browser, "#owed"))
    assert "which run" not in text_of(browser, "body")


def test_a_run_that_is_called_off_keeps_its_card_behind_a_newer_one(trucks, browser):  # noqa: F811
    base = trucks[0]
    run = base.call("POST", "/v1/runs", plan="slow").json["id"]
    base.call("POST", "/v1/runs", test="zone:town")
    open_board(browser, base)
    press(browser, f"#runs [data-means='Call off'][value='{run}']")
    await_text(browser, "#runs .run + .run h2", "called off")
    await_run(base, "called off", id=run)
    browser.refresh()
    await_text(browser, "#runs .run + .run h2", "called off")


@pytest.mark.parametrize("tabs", [1, 3])
def test_waiting_jobs_leave_a_connection_for_a_close(trucks, browser, tabs):  # noqa: F811
    """The console is cut off, and each job is told to wait for an hour."""
    base = trucks[0]
    cut_off(base)
    handles = []
    for tab in range(tabs):
        browser.switch_to.new_window()
        handles.append(browser.current_window_handle)
        open_board(browser, base)
        browser.execute_script("""const real = window.fetch;
            window.fetch = (path, options) => real(path.replace("sectors?", "sectors?timeout_s=3600&"), options);""")
        press(browser, "#show-crews")
        for number in range(6 // tabs):
            name = f"s{tab}{number}"
            browser.execute_script("document.getElementById('sector-name').value = arguments[0]", name)
            press(browser, "#new-sector button")
            press(browser, "#yes")
            eventually(lambda: name.encode() in base.call("GET", "/v1/commands").body)
    press(browser, row(6))
    press(browser, "#actions [value=close]")
    eventually(lambda: any(command["text"] == "close" for command in base.call("GET", "/v1/commands").lines))
    browser.switch_to.window(handles[0])
    await_text(browser, "#owed", "Take s00")


def test_an_emptied_console_does_not_raise_what_its_crew_has_seen(trucks, browser):  # noqa: F811
    base, truck, _ = trucks
    sent = base.send(LEAVE, topic="message", targets=truck.id)
    open_board(browser, truck)
    press(browser, "#warning-rows button")
    eventually(lambda: base.command(sent)["confirmed"])
    boot(truck, emptied=True)
    base.send("news", topic="message", targets=truck.id)
    await_text(browser, "#warnings", "news")
    assert texts_of(browser, "#warning-rows .name") == ["news"]
    eventually(lambda: warnings(truck) == ["news"])


def test_enter_answers_the_offers_question_and_the_board_has_a_crews_words(trucks, browser):  # noqa: F811
    base, truck, _ = trucks
    step(base, "take")
    open_board(browser, base)
    press(browser, "#show-crews")
    press(browser, "#sector-rows [data-means^=offer]")
    eventually(lambda: browser.find_element(By.ID, "yes").is_enabled())
    browser.find_element(By.ID, "answer").send_keys("truck-2", Keys.ENTER)
    eventually(lambda: texts_of(browser, "#recent .payload") == ["offer sector-3 to truck-2"])


def test_a_command_that_is_tried_again_keeps_the_time_of_its_tap(trucks, browser):  # noqa: F811
    base = trucks[0]
    open_board(browser, base)
    browser.execute_script("const now = Date.now; Date.now = () => now() - 3600e3")  # so that the two times differ
    lose_next_request(browser)
    press(browser, row(6))
    press(browser, "#actions [value=close]")
    await_text(browser, "#chosen-sent .state", "unknown")
    tapped = text_of(browser, "#chosen-sent .facts")[-8:]
    press(browser, "#chosen-sent .again")
    eventually(lambda: text_of(browser, "#chosen-sent .state") not in ("unknown", "sending"))
    assert text_of(browser, "#chosen-sent .facts")[-8:] == tapped
