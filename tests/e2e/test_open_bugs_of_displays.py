"""Open bugs of the page and of the map's feed."""

from live_mesh import eventually
from open_bug import open_bug, promise
from pages import await_text
from selenium.webdriver.common.by import By
from test_board import SITE, open_board, press, report, row, site  # noqa: F401
from test_console_page import await_empty_form, open_page, send

pytestmark = open_bug


def test_a_text_that_is_too_long_stays_to_be_shortened(site, browser):  # noqa: F811
    open_board(browser, site[1])
    press(browser, row(2))
    browser.execute_script("""document.querySelector("#other input").value = "close ".padEnd(1025, "x");
        document.querySelector("#other").requestSubmit();""")
    await_text(browser, "#chosen-problem", "Not sent")
    promise(browser.find_element(By.CSS_SELECTOR, "#other input").get_attribute("value"))


def test_the_second_half_of_a_double_tap_on_send_complains_of_nothing(lone_console, browser):
    open_page(browser, lone_console)
    send(browser, "close")
    await_empty_form(browser)
    browser.execute_script("document.addEventListener('invalid', () => { window.complained = true; }, true)")
    press(browser, "#send-button")
    promise(not browser.execute_script("return window.complained"))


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
    promise(not browser.execute_async_script("""import("./units.js")
        .then(({ unitWith, wantedOf }) => arguments[0](wantedOf(unitWith(4))));"""))


def test_a_zones_sound_does_not_hide_a_gates_failed_close(site):  # noqa: F811
    def last():
        return site[1].call("GET", "/v1/nodes", target=2).json.get("last_command") or {}

    report(site[2], site[1].send("close", targets=2, wait="accepted")["index"], "failed")
    eventually(lambda: last().get("receipt") == "failed")
    site[1].log(site[1].send("sound", targets="zone:west", wait="accepted")["index"])
    promise(last().get("receipt") == "failed")
