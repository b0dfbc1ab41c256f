"""Ways to look at a page in the browser."""

from live_mesh import eventually


def texts_of(browser, selector):
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])]"
                                  ".filter(found => found.checkVisibility()).map(found => found.innerText)", selector)


def text_of(browser, selector):
    return next(iter(texts_of(browser, selector)), "")


def await_text(browser, selector, wanted):
    eventually(lambda: wanted in text_of(browser, selector))


def hold_posts(browser):
    """The answer to each POST then waits until the test calls release_post()."""
    browser.execute_script("""const real = window.fetch;
        window.held = [];
        window.fetch = async (path, options) => {
          const answer = await real(path, options);
          if (options.method === "POST") {
            await new Promise((release) => window.held.push(release));
          }
          return answer;
        };""")


def lose_next_answer(browser):
    browser.execute_script("""const real = window.fetch;
        window.fetch = async (path, options) => {
          const answer = await real(path, options);
          if (options.method === "POST") {
            window.fetch = real;
            throw new TypeError("the answer was lost");
          }
          return answer;
        };""")


def await_post(browser, number):
    eventually(lambda: browser.execute_script("return window.held.length") > number)


def release_post(browser, number):
    await_post(browser, number)
    browser.execute_script("window.held[arguments[0]]()", number)


def use_phone(browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True})


def is_wider_than_phone(browser):
    return browser.execute_script("return document.documentElement.scrollWidth") > 360
