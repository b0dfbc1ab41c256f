"""The console's page, in Chromium."""

import re

import pytest
from live_mesh import eventually
from pages import (await_post, await_text, hold_posts, is_wider_than_phone, lose_next_answer, release_post, text_of,
                   texts_of, use_phone)
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from test_http import behind_nginx
from test_proofs import edit_document


def open_page(browser, node):
    browser.get(f"{node.url}/#token={node.token}&details")
    await_text(browser, "#title", str(node.id))


def tone_of_banner(browser):
    return browser.find_element(By.ID, "banner").get_attribute("class")


def send(browser, text, targets="", expiry="never"):
    browser.find_element(By.ID, "text").send_keys(text)
    browser.find_element(By.ID, "targets").send_keys(targets)
    browser.find_element(By.ID, "expiry").send_keys(expiry)
    browser.find_element(By.ID, "send-button").send_keys(Keys.ENTER)


def test_a_command_goes_from_queued_to_accepted_to_confirmed(stranded_console, browser, cli):
    console, gate = stranded_console, stranded_console.mesh.relays[0]
    browser.get(cli("status", "--page", "--data", console.data, "--json")["page"] + "&details")
    await_text(browser, "#summary", "Founders not heard from")
    assert console.token not in browser.current_url

    send(browser, "close: gate 2", targets=str(gate.id))
    await_text(browser, "#commands .state", "queued")
    assert text_of(browser, "#commands .reason").startswith("This node hears no other node")
    for relay in console.mesh.relays:
        relay.start()
    await_text(browser, "#commands .state", "delivered")
    await_text(browser, "#commands .detail", "accepted at index 1; node 2: delivered")
    gate.call("POST", "/v1/log/1/done")
    await_text(browser, "#commands .state", "confirmed")
    await_text(browser, "#log", "close: gate 2")
    await_text(browser, "#summary", "The order was last seen working")

    fetched = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert fetched and all(url.startswith(console.url + "/") for url in fetched)
    console.kill()
    await_text(browser, "#summary", "does not answer")


def test_the_page_asks_for_the_token_shows_refusals_and_keeps_markup_as_text(lone_console, browser):
    browser.get(lone_console.url + "/#details")
    await_text(browser, "#sign-in", "token")
    browser.find_element(By.ID, "token").send_keys("wrong\n")
    await_text(browser, "#sign-in-problem", "not this node's token")
    browser.find_element(By.ID, "token").send_keys(lone_console.token + "\n")
    await_text(browser, "#summary", "Delivering")

    markup = '<img src="x"><b>bold</b>'
    send(browser, markup)
    await_text(browser, "#log .payload", markup)
    await_text(browser, "#commands .payload", markup)
    assert not browser.find_elements(By.CSS_SELECTOR, "img, b")
    send(browser, "close", targets="seven")
    await_text(browser, "#send-problem", "Not sent: ")
    assert '"seven"' in text_of(browser, "#send-problem")


def try_again(browser):
    eventually(lambda: browser.execute_script("""const button = document.querySelector("button.again");
        button?.click();
        return Boolean(button)"""))


def cut_link(browser, lets_posts_arrive, says_so="#summary"):
    """No answer reaches the page, until it is loaded again."""
    browser.execute_script("""const real = window.fetch;
        window.posts = 0;
        window.fetch = async (path, options) => {
          if (options.method === "POST" && arguments[0]) {
            await real(path, options);
          }
          window.posts += options.method === "POST";
          throw new TypeError("the link is down");
        };""", lets_posts_arrive)
    await_text(browser, says_so, "does not answer")


@pytest.mark.parametrize("has_arrived", [False, True])
def test_a_command_with_no_answer_goes_out_once_however_often_its_row_tries(lone_console, browser, has_arrived):
    open_page(browser, lone_console)
    cut_link(browser, has_arrived)
    send(browser, "close gate 7")
    await_text(browser, "#send-problem", "No answer")
    browser.find_element(By.ID, "send-button").send_keys(Keys.ENTER)
    try_again(browser)
    eventually(lambda: browser.execute_script("return window.posts") == 2)
    browser.refresh()
    if not has_arrived:
        await_text(browser, "#commands .state", "no answer")
        try_again(browser)
    eventually(lambda: texts_of(browser, "#commands .state") == ["accepted"])
    assert not text_of(browser, "#send-problem").strip()
    lone_console.send(b"last")
    assert lone_console.texts(2) == ["close gate 7", "last"]


def await_empty_form(browser):
    eventually(lambda: not browser.find_element(By.ID, "text").get_attribute("value"))


def test_a_close_after_an_open_is_no_repeat_of_a_close_whose_answer_was_lost(lone_console, browser):
    open_page(browser, lone_console)
    lose_next_answer(browser)
    send(browser, "close")
    await_empty_form(browser)
    for text in ["open", "close"]:
        send(browser, text)
        await_empty_form(browser)
    lone_console.send(b"last")
    assert lone_console.texts(3) == ["close", "open", "close"]


def test_a_close_is_no_repeat_once_the_log_has_gone_on_past_the_one_whose_answer_was_lost(lone_console, browser):
    open_page(browser, lone_console)
    lose_next_answer(browser)
    send(browser, "close")
    await_text(browser, "#commands .payload", "close")
    lone_console.send(b"open")
    await_empty_form(browser)
    send(browser, "close")
    await_empty_form(browser)
    lone_console.send(b"last")
    assert lone_console.texts(3) == ["close", "open", "close"]


def test_a_close_is_no_repeat_if_the_lost_one_left_the_newest_while_the_page_was_away(lone_console, browser):
    open_page(browser, lone_console)
    browser.execute_script("""window.real = window.fetch;
        window.fetch = async (path, options) => {
          if (options.method === "POST") {
            await window.real(path, options);
          }
          throw new TypeError("the link is down");
        };""")
    await_text(browser, "#summary", "does not answer")
    send(browser, "close")
    assert lone_console.texts(1) == ["close"]
    for _ in range(25):
        lone_console.send(b"open", wait="delivered")
    browser.execute_script("""window.fetch = async (path, options) => {
          const answer = await window.real(path, options);
          if (path.startsWith("v1/commands?") && (await answer.clone().text()).split("\\n").length > 22) {
            throw new TypeError("the link is too slow for a long list");
          }
          return answer;
        };""")
    await_text(browser, "#log", "open")
    assert not browser.find_element(By.ID, "text").get_attribute("value")
    send(browser, "close")
    assert lone_console.texts(27)[-1] == "close"


def test_green_is_only_for_what_is_confirmed_and_the_banner_stays_in_sight(lone_console, browser):
    use_phone(browser)
    open_page(browser, lone_console)
    send(browser, "close  now", targets=",")
    eventually(lambda: text_of(browser, "#send-problem") or text_of(browser, "#commands .payload"))
    assert "names no unit" in text_of(browser, "#send-problem")
    browser.find_element(By.ID, "targets").clear()
    send(browser, "")
    await_text(browser, "#commands .state", "accepted")
    assert not texts_of(browser, "#commands .good") and "none will confirm" in text_of(browser, "#commands .reason")
    assert text_of(browser, "#commands .payload") == "close  now"
    assert browser.execute_script("""scrollTo(0, document.body.scrollHeight);
        return scrollY > 100 && document.getElementById("banner").getBoundingClientRect().top >= 0""")
    lone_console.call("POST", "/v1/sign-off")
    eventually(lambda: tone_of_banner(browser) == "wait")


def test_an_expired_command_gives_the_cut_as_its_reason_and_not_the_recovery(lone_console, browser):
    open_page(browser, lone_console)
    browser.execute_script("""const real = window.fetch;
        window.scene = { state: "queued", reason: "It is cut off.", isCut: true };
        window.fetch = async (path, options) => {
          const { state, reason, isCut } = window.scene;
          const lines = (await (await real(path, options)).text()).split("\\n").filter(Boolean).map(JSON.parse);
          const change = path === "v1/status" ? { pause: { reason }, cut_off: isCut }
            : path.startsWith("v1/commands") ? { state } : {};
          return new Response(lines.map((line) => JSON.stringify({ ...line, ...change })).join("\\n"));
        };""")
    lone_console.send(b"close", expiry_s=300)
    await_text(browser, "#commands .reason", "It is cut off.")
    browser.execute_script("window.scene = { state: 'queued', reason: 'It lacks commands.', isCut: false }")
    await_text(browser, "#commands .reason", "It lacks commands.")
    browser.execute_script("window.scene.state = 'expired'")
    await_text(browser, "#commands .state", "expired")
    assert "It is cut off." in text_of(browser, "#commands .reason")


def test_a_command_that_fails_after_many_others_stays_in_the_list(lone_console, browser):
    open_page(browser, lone_console)
    lone_console.send(b"close", targets=1, wait="delivered")
    for number in range(25):
        lone_console.send(f"later {number}", wait="queued")
    await_text(browser, "#commands .payload", "later 24")
    assert lone_console.call("POST", "/v1/log/1/failed").status == 200
    eventually(lambda: "delivered" not in texts_of(browser, "#commands .state"))
    assert texts_of(browser, "#commands .state")[-1] == "failed"


def test_a_failed_command_that_has_left_the_newest_still_shows_later_reports(mesh, browser):
    console, (first, second) = mesh.consoles[0], mesh.relays[:2]
    open_page(browser, console)
    console.send(b"close", targets=f"{first.id},{second.id}", wait="delivered")
    eventually(lambda: first.call("POST", "/v1/log/1/failed", reason="stuck").status == 200)
    await_text(browser, "#commands .detail", "stuck")
    for number in range(25):
        console.send(f"later {number}", wait="queued")
    await_text(browser, "#commands .payload", "later 24")
    eventually(lambda: second.call("POST", "/v1/log/1/failed", reason="jammed").status == 200)
    eventually(lambda: "jammed" in texts_of(browser, "#commands .detail")[-1])


def test_the_log_names_the_units_that_a_command_to_a_zone_leaves_out(lone_console, browser):
    open_page(browser, lone_console)
    assert browser.execute_script("""return import("./roster.js").then(({ addressOf }) =>
        addressOf({ zone: "north", zone_except: [3], targets: [] }))""")[0] == "to zone:north except node 3"


def test_a_token_in_base_64_opens_the_page(lone_console, browser, cli):
    lone_console.stop()
    (lone_console.bundle / "api-token").write_text("q+3/Zm9vYmFyYmF6cXV4MTIzNDU2Nzg5MGFiY2RlZmc=\n")
    lone_console.start()
    browser.get(cli("status", "--page", "--data", lone_console.data, "--json")["page"] + "&details")
    eventually(lambda: text_of(browser, "#summary") or text_of(browser, "#sign-in-problem"))
    assert not text_of(browser, "#sign-in-problem")


def test_the_page_sends_through_a_proxy_that_changes_the_host(lone_console, browser):
    browser.get(f"{behind_nginx(lone_console)[1]}/#token={lone_console.token}&details")
    await_text(browser, "#title", "1")
    send(browser, "close gate 7")
    await_text(browser, "#log", "close gate 7")


def test_a_damaged_link_offers_the_sign_in(lone_console, browser):
    browser.get(f"{lone_console.url}/#token={lone_console.token[:20]}…")
    await_text(browser, "#sign-in-problem", "not this node's token")


def test_a_slow_send_keeps_what_is_typed_meanwhile_and_spaces_are_no_command(lone_console, browser):
    open_page(browser, lone_console)
    hold_posts(browser)
    send(browser, "  ")
    await_text(browser, "#send-problem", "only spaces")
    send(browser, Keys.BACKSPACE * 2 + "one")
    await_post(browser, 0)
    field = browser.find_element(By.ID, "text")
    field.send_keys(Keys.BACKSPACE * 3 + "two")
    release_post(browser, 0)
    eventually(browser.find_element(By.ID, "send-button").is_enabled)
    assert field.get_attribute("value") == "two" and lone_console.texts(1) == ["one"]


def test_the_banner_tells_of_a_cut_and_the_list_says_what_it_cost(mesh, browser):
    console = mesh.consoles[0]
    open_page(browser, console)
    await_text(browser, "#summary", "Delivering")
    eventually(lambda: tone_of_banner(browser) == "good")
    for node in mesh.nodes[1:]:
        node.kill()
    await_text(browser, "#summary", "is cut off")
    assert tone_of_banner(browser) == "bad" and not re.search("Delivering|heard|spare", text_of(browser, "#status"))

    # The first may be stamped, and then cannot expire.
    for number in range(1, 6):
        browser.find_element(By.ID, "urgent").send_keys(Keys.SPACE)
        send(browser, f"hold {number}", targets="3 4", expiry="5 s")
        await_text(browser, "#commands .payload", f"hold {number}")
        eventually(lambda: text_of(browser, "#commands .state") in ("pending", "expired"))
        assert "is cut off" in text_of(browser, "#commands .reason")
        assert re.fullmatch(r"\d\d:\d\d:\d\d · to node 3, node 4 · urgent · expiry 5 s",
                            text_of(browser, "#commands .facts"))
        if text_of(browser, "#commands .state") == "expired":
            break
    assert "could not be sent within 5 s" in text_of(browser, "#commands .reason")


def test_the_banner_tells_of_a_wait_for_admission(mesh, browser):
    console = mesh.consoles[0]

    def restart_and_see_the_wait():
        """Each restart in a row makes the wait longer."""
        console.kill()
        console.start()
        open_page(browser, console)
        words = eventually(lambda: re.search("not admitted|Delivering", text_of(browser, "#summary")))
        assert words[0] != "Delivering" or console.status()["source"]
        return words[0] == "not admitted" and words.string

    assert "its commands wait, and may expire" in eventually(restart_and_see_the_wait)
    await_text(browser, "#summary", "Delivering")
    assert console.status()["source"]


def test_a_zone_a_failure_and_a_silent_unit_show_in_the_list_and_the_table(named_mesh, browser):
    console, (gate, siren, dead) = named_mesh.consoles[0], named_mesh.relays[:3]
    dead.kill()
    use_phone(browser)
    open_page(browser, console)
    assert browser.find_elements(By.CSS_SELECTOR, "datalist [value='zone:north']")
    send(browser, "close", targets="zone:north")
    await_text(browser, "#commands .state", "no word")
    eventually(lambda: gate.call("POST", "/v1/log/1/done").status == 200)
    for number in range(25):
        console.send(f"later {number}", wait="queued")
    await_text(browser, "#commands li:last-child", "1 of 3 done")
    assert "no word from siren-5" in text_of(browser, "#commands li:last-child")
    eventually(lambda: siren.call("POST", "/v1/log/1/failed", reason="<b>jammed").status == 200)
    await_text(browser, "#commands li:last-child", "<b>jammed")
    send(browser, "open", targets="Gate 3, siren-4")
    await_text(browser, "#question", "Open 2 units?")
    eventually(browser.find_element(By.ID, "yes").is_enabled)
    browser.find_element(By.ID, "yes").click()
    await_text(browser, "#log .facts", "from base · to Gate 3, siren-4")

    assert gate.call("POST", "/v1/state", battery=9, state="<b>shut").status == 200
    assert not is_wider_than_phone(browser)
    browser.find_element(By.ID, "other-view").send_keys(Keys.ENTER)
    await_text(browser, ".unit", "silent")
    assert "siren-5" in text_of(browser, ".unit")
    assert not is_wider_than_phone(browser)
    browser.find_element(By.ID, "unit-filter").send_keys("zone:gates")
    await_text(browser, "#unit-counts", "2 of 7 units")
    await_text(browser, ".unit", "battery 9%")
    assert all(words in text_of(browser, ".unit") for words in ("Gate 3", "<b>shut", "open"))
    assert re.search(r"shut\n\d+ (s|min) ago", text_of(browser, ".unit"))


def test_a_name_of_digits_and_spaces_is_not_taken_for_ids(make_mesh, browser):
    mesh = make_mesh(consoles=1, relays=3, labels={4: "2 3,"})
    mesh.start()
    [console] = mesh.consoles
    open_page(browser, console)
    eventually(lambda: browser.find_elements(By.CSS_SELECTOR, "#known-targets option"))
    for targets in "2 3", "3 2", "2  3, 1 2":
        send(browser, "close", targets=targets)
        await_empty_form(browser)
    assert [entry["targets"] for entry in console.log(3)] == [[4], [2, 3], [1, 2, 4]]


def test_a_hand_off_that_another_console_took_first_is_overridden(mesh, browser):
    open_page(browser, mesh.consoles[0])
    browser.find_element(By.ID, "subject").send_keys("sector-3")
    browser.find_element(By.ID, "quiet").send_keys(Keys.SPACE)
    await_text(browser, "#send", "Only if its subject has had no command since index 0")
    mesh.consoles[1].send(b"I have it", subject="sector-3")
    await_text(browser, "#log", "I have it")
    send(browser, "mine")
    await_text(browser, "#commands .state", "overridden")
    assert "about sector-3 · if quiet since index 0" in text_of(browser, "#commands .facts")
    await_text(browser, "#log .warning", "overridden")


def test_odd_text_keeps_to_its_row_on_a_phone(lone_console, browser):
    for text in ["plain", "e" + "\u0301" * 200, "סגור שער 7!", "x" * 300]:
        lone_console.send(text.encode(), targets=1, if_quiet_since=0, wait="queued")
    use_phone(browser)
    open_page(browser, lone_console)
    eventually(lambda: len(texts_of(browser, "#log .payload")) == 4)
    boxes = browser.execute_script("""return [...document.querySelectorAll("#log .payload")].map((box) =>
        ({ width: box.offsetWidth, height: box.offsetHeight, overflow: getComputedStyle(box).overflow }))""")
    assert all(box["width"] > 240 and box["overflow"] == "hidden" for box in boxes)
    assert boxes[2]["height"] < 2 * boxes[3]["height"] and not is_wider_than_phone(browser)


def test_a_wall_display_cannot_send_and_marks_forged_and_unsigned_entries(make_mesh, browser):
    mesh = make_mesh(consoles=2, relays=5)
    honest, keyless = mesh.consoles
    edit_document(keyless.bundle / "node.json",
                  lambda bundle: bundle["credentials"].update(signing=bundle["credentials"]["own"] * 2))
    mesh.start()
    for text in ["signed", "x" * 200]:
        honest.send(text)
    assert keyless.submit("under a wrong key").json["verdict"] == "forged"
    browser.get(f"{honest.url}/#token={(honest.bundle / 'read-token').read_text().strip()}&details")
    await_text(browser, "#log", "FORGED")
    assert [("FORGED" in row, "unsigned" in row) for row in texts_of(browser, "#log tr")] == [
        (True, False), (False, True), (False, False)]
    await_text(browser, "#alarms", "is forged")
    assert "can only read" in text_of(browser, "#read-only") and not text_of(browser, "#send")


def test_what_a_console_sends_for_the_mesh_itself_shows_no_bytes(stranded_console, browser, cli):
    console = stranded_console
    cli("revoke", console.mesh.relays[0].id, "--data", console.data, "--timeout", 1, code=4)
    open_page(browser, console)
    await_text(browser, "#commands .state", "queued")
    assert set(texts_of(browser, "#commands .payload")) == {""}
    await_text(browser, "#commands .facts", "for the mesh itself")
