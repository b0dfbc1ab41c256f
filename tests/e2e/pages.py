"""Ways to look at a page in the browser."""

import time

from live_mesh import eventually


def texts_of(browser, selector):
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])]"
                                  ".filter(found => found.checkVisibility()).map(found => found.innerText)", selector)


def text_of(browser, selector):
    return next(iter(texts_of(browser, selector)), "")


def await_text(browser, selector, wanted):
    eventually(lambda: wanted in text_of(browser, selector))


def middle_of(browser, selector):
    return browser.execute_script("""const box = document.querySelector(arguments[0])?.getBoundingClientRect();
        return box?.width ? [box.x + box.width / 2, box.y + box.height / 2] : null""", selector)


def aim_at(browser, selector):
    """Its middle, once it has stood still for longer than a finger takes."""
    def probe():
        point = middle_of(browser, selector)
        time.sleep(0.8)
        return point == middle_of(browser, selector) and point

    return eventually(probe)


def tap(browser, point, at=None):
    """A real one. It bears the time `at`, however late a busy machine delivers it."""
    event = {"x": point[0], "y": point[1], "button": "left", "clickCount": 1, "timestamp": at or time.time()}
    for kind in "mousePressed", "mouseReleased":
        browser.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": kind, **event})


def double_tap(browser, point):
    first = time.time()
    tap(browser, point, first)
    time.sleep(0.15)
    tap(browser, point, first + 0.15)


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
          if (options.method === "POST" && !path.startsWith("v1/links")) {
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


def banner_lines(browser):
    """Those that are in sight."""
    return browser.execute_script("""const banner = document.getElementById("banner").getBoundingClientRect();
        return [...document.querySelectorAll("#headline, #also > *")].filter((line) => {
          const box = line.getBoundingClientRect();
          return box.height > 0 && box.top >= Math.max(banner.top, 0) && box.bottom <= banner.bottom;
        }).map((line) => line.innerText)""")


def await_banner(browser, *wanted):
    try:
        eventually(lambda: banner_lines(browser) == list(wanted))
    except AssertionError as failure:
        raise AssertionError(f"the banner shows {banner_lines(browser)} of {text_of(browser, '#banner')}") from failure
