"""The console's page, in Chromium."""

from live_mesh import eventually
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


def text_of(browser, selector):
    return browser.execute_script("const found = document.querySelector(arguments[0]);"
                                  "return found && found.checkVisibility() ? found.innerText : '';", selector)


def await_text(browser, selector, wanted):
    eventually(lambda: wanted in text_of(browser, selector))


def send(browser, text, targets=""):
    browser.find_element(By.ID, "text").send_keys(text)
    browser.find_element(By.ID, "targets").send_keys(targets)
    browser.find_element(By.ID, "expiry").send_keys("never")
    browser.find_element(By.ID, "send-button").click()


def test_a_command_goes_from_queued_to_accepted_to_confirmed(stranded_console, browser, cli):
    console, gate = stranded_console, stranded_console.mesh.relays[0]
    browser.get(cli("status", "--page", "--data", console.data, "--json")["page"])
    await_text(browser, "#summary", "Founders not heard from")
    assert console.token not in browser.current_url

    send(browser, "close gate 2", targets=str(gate.id))
    await_text(browser, "#commands .state", "queued")
    for relay in console.mesh.relays:
        relay.start()
    await_text(browser, "#commands .state", "accepted")
    await_text(browser, "#commands .detail", "node 2: delivered")
    gate.call("POST", "/v1/log/1/done")
    await_text(browser, "#commands .state", "confirmed")
    await_text(browser, "#log", "close gate 2")
    await_text(browser, "#summary[aria-live=off]", "The order was last seen working")

    fetched = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert fetched and all(url.startswith(console.url + "/") for url in fetched)
    console.kill()
    await_text(browser, "#summary", "does not answer")


def test_it_asks_for_the_token_shows_refusals_and_keeps_markup_as_text(lone_console, browser):
    browser.get(lone_console.url)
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
    await_text(browser, "#send-problem", "Not sent: targets must be node ids")


def test_a_command_whose_answer_was_lost_is_sent_once_even_if_it_is_retyped(lone_console, browser):
    browser.get(f"{lone_console.url}/#token={lone_console.token}")
    await_text(browser, "#summary", "Delivering")
    browser.execute_script("""const real = window.fetch;
        window.fetch = async (path, options) => {
          const answer = await real(path, options);
          if (options.method === "POST") {
            window.fetch = real;
            throw new TypeError("the answer was lost");
          }
          return answer;
        };""")
    send(browser, "close gate 7")
    await_text(browser, "#send-problem", "No answer")
    send(browser, " " + Keys.BACKSPACE)
    eventually(lambda: not browser.find_element(By.ID, "text").get_attribute("value"))
    lone_console.send(b"last")
    assert lone_console.texts(2) == ["close gate 7", "last"]
