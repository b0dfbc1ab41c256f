"""On a phone, the page never hides a cut, a lost answer or an unseen warning."""

from live_mesh import eventually
from pages import aim_at, await_banner, await_text, banner_lines, is_wider_than_phone, tap, text_of, texts_of
from test_board import open_board, press
from test_console_page import cut_link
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
