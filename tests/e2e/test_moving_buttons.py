"""A tap does what the page showed when the finger was aimed, or nothing."""

import contextlib
import time

import pytest
from live_mesh import LiveMesh, eventually
from pages import aim_at, await_text, double_tap, middle_of, tap, text_of, texts_of
from test_board import SITE, open_board, press, row, site  # noqa: F401
from test_console_page import cut_link, open_page, send

OPEN = "#actions [value=open]"
NO_MAP = "id,name,type,zone,x_m,y_m\n1,base,console,,0,0\n" + "".join(
    f"{node},gate-{node},gate,west,{node * 20},0\n" for node in range(2, 8))


def tap_after(browser, point, change):
    """The page changes while the finger is on its way. The tap bears the time of that, however long it takes."""
    tap(browser, point, browser.execute_async_script(f"""const [answer, time] = [arguments[0], Date.now() / 1000];
        (async () => {{ {change}; await new Promise(requestAnimationFrame); answer(time); }})();"""))


def hold_still(browser):
    """From now on only the test moves things. A census or a pause would, and the page would rightly refuse a tap."""
    browser.execute_script("""const real = window.fetch;
        const kept = {};
        window.tables = 0;
        window.fetch = async (path, options) => {
          const [route] = path.split("?");
          if (route === "v1/links") {
            throw new TypeError("held");
          }
          if (!["v1/status", "v1/nodes"].includes(route)) {
            return real(path, options);
          }
          const answer = await real(route === "v1/nodes" ? "v1/nodes?stale" : path, options);
          const text = await answer.text();
          window.tables += path === "v1/nodes?stale";
          return new Response(kept[route] ??= text, { headers: answer.headers });
        };""")
    eventually(lambda: browser.execute_script("return window.tables") > 1)


def open_still_board(browser, console):
    open_board(browser, console)
    eventually(lambda: "not checked" not in text_of(browser, "#unit-rows"))
    hold_still(browser)


def on_each_change(browser, name, script):
    """What lasts only a moment is met in the page itself."""
    browser.execute_script(f"""const it = document.getElementById(arguments[0]);
        new MutationObserver(() => {{ {script} }}).observe(it, {{ attributes: true, childList: true }});""", name)


def commands_at(console):
    return [(each["text"], [receipt["target"] for receipt in each["receipts"] if not receipt.get("stands_by")])
            for each in console.call("GET", "/v1/commands").lines if each["receipts"]]


def rename(cli, console, roster):
    (console.mesh.folder / "new.csv").write_text(roster)
    cli("provision", "new.csv", "--rename", "--data", console.data)


def stop_polls(browser):
    """As when a phone is out of reach until the tap."""
    browser.execute_script("""const real = window.fetch;
        const thawed = new Promise((thaw) => { window.thaw = thaw; });
        window.fetch = (path, options) =>
          (options.method === "POST" ? real(path, options) : thawed.then(() => real(path, options)));""")


@pytest.mark.parametrize("change, name", [
    (f'document.querySelector("{row(7)}").click()', "gate-7"),
    ('document.getElementById("chosen").style.marginTop = "20px"', "gate-2"),
], ids=["chosen", "pushed down"])
def test_a_button_that_has_just_come_under_the_finger_asks_first(site, browser, change, name):  # noqa: F811
    open_still_board(browser, site[1])
    press(browser, row(2))
    x, y = aim_at(browser, OPEN)
    on_each_change(browser, "asking", 'document.getElementById("no").click()')  # the second half of a double tap
    tap_after(browser, (x, y + 35 * (name == "gate-2")), change)
    await_text(browser, "#question", f"Open {name}?")
    press(browser, "#yes")
    assert site[1].texts(1) == ["open"]


def test_a_button_that_changes_under_a_resting_finger_sends_nothing(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    press(browser, row(2))
    x, y = aim_at(browser, OPEN)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [{"x": x, "y": y}]})
    press(browser, row(7))
    time.sleep(0.7)
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
    time.sleep(1)
    assert not text_of(browser, "#chosen-sent") and not commands_at(site[1])  # it asks, unless that was a long press


def test_a_button_that_a_question_has_just_uncovered_asks_first(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    press(browser, row(2))
    point = aim_at(browser, OPEN)
    tap_after(browser, point, """const asking = document.getElementById("asking");
        asking.showModal(); await new Promise(requestAnimationFrame); asking.close()""")
    await_text(browser, "#question", "Open gate-2?")
    assert not commands_at(site[1])


def test_a_steady_button_needs_one_tap_even_just_after_a_scroll(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    press(browser, row(2))
    x, y = aim_at(browser, OPEN)
    tap_after(browser, (x, y - 30), 'document.getElementById("side").scrollBy(0, 30)')
    assert site[1].texts(1) == ["open"]


@pytest.mark.parametrize("site", [NO_MAP], ids=["no map"], indirect=True)
def test_a_double_tap_on_any_row_chooses_that_unit_and_sends_nothing(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    for node in range(2, 8):
        double_tap(browser, aim_at(browser, row(node)))
        assert text_of(browser, "#chosen-name") == f"gate-{node}"
        if text_of(browser, "#question"):
            press(browser, "#no")
        press(browser, "#unchoose")
    double_tap(browser, aim_at(browser, ".zone[value=west]"))
    assert text_of(browser, "#chosen-name") == "Zone west" and not commands_at(site[1])


def test_a_double_tap_on_dismiss_removes_one_warning(lone_console, browser):
    open_board(browser, lone_console)
    lone_console.send(b"first", subject="water", wait="delivered")
    for text in "one", "two", "six":
        assert lone_console.submit(text, subject="water", if_quiet_since=0).json["error"] == "overridden"
    lone_console.send(b"last", wait="delivered")
    eventually(lambda: texts_of(browser, "#recent .payload") == ["last", "six", "two", "one"])
    hold_still(browser)
    double_tap(browser, aim_at(browser, "#recent .seen"))
    assert texts_of(browser, "#recent .payload") == ["last", "two", "one"]


@pytest.mark.parametrize("site", [NO_MAP], ids=["no map"], indirect=True)
def test_a_tap_on_a_row_that_has_just_moved_does_nothing_and_says_so(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    on_each_change(browser, "moved", "window.note ||= it.textContent")
    point = aim_at(browser, row(4))
    tap_after(browser, point, """const first = document.querySelector(".unit");
        document.getElementById("zones").style.marginTop = `${first.offsetHeight}px`""")
    assert not text_of(browser, "#chosen") and "Tap again" in browser.execute_script("return window.note")
    tap(browser, aim_at(browser, row(4)))
    assert text_of(browser, "#chosen-name") == "gate-4"


def test_an_event_moves_no_button_and_is_not_dismissed_unread(site, browser):  # noqa: F811
    open_still_board(browser, site[1])
    press(browser, row(2))
    point = aim_at(browser, OPEN)
    site[7].call("POST", "/v1/events", b"gust")
    await_text(browser, "#event-rows", "gust")
    assert middle_of(browser, OPEN) == point
    aim_at(browser, "#events-seen")
    aimed = time.time()
    site[7].call("POST", "/v1/events", b"FIRE")
    await_text(browser, "#event-rows", "FIRE")
    press(browser, "#unchoose")
    browser.execute_script("""const tap = new MouseEvent("click", { detail: 1 });
        Object.defineProperty(tap, "timeStamp", { value: arguments[0] * 1000 - performance.timeOrigin });
        document.getElementById("events-seen").dispatchEvent(tap);""", aimed)
    assert "FIRE" in text_of(browser, "#headline") and "gust" not in text_of(browser, "#event-rows")


def test_a_tap_on_a_retry_that_has_just_moved_asks_first(lone_console, browser):
    open_page(browser, lone_console)
    browser.execute_script("window.real = window.fetch")
    cut_link(browser, lets_posts_arrive=False)
    send(browser, "open")
    await_text(browser, "#commands button.again", "unless it went out")
    # The page's end has cut its scroll short, and the browser would make that up when the page grows.
    browser.execute_script("""window.fetch = window.real;
        document.documentElement.style.overflowAnchor = "none";
        document.querySelector("button.again").scrollIntoView({ block: "center" })""")
    await_text(browser, "#summary", "Delivering")
    x, y = aim_at(browser, "button.again")
    tap_after(browser, (x, y + 40), 'document.getElementById("commands").style.marginTop = "40px"')
    assert "open" in text_of(browser, "#question")
    press(browser, "#yes")
    assert lone_console.log(1)[0]["text"] == "open"


def test_a_question_about_two_gates_never_opens_three(site, browser, cli):  # noqa: F811
    open_board(browser, site[1])
    press(browser, ".zone[value=west]")
    press(browser, OPEN)
    await_text(browser, "#question", "Open 2 gates in zone west?")
    rename(cli, site[1], SITE.replace("gate,east", "gate,west"))
    await_text(browser, OPEN, "Open 3 gates")
    press(browser, "#yes")
    eventually(lambda: commands_at(site[1]) or text_of(browser, "#chosen-problem"))
    assert not commands_at(site[1]) and "other units than were shown" in text_of(browser, "#chosen-problem")
    press(browser, OPEN)
    await_text(browser, "#question", "Open 3 gates in zone west?")
    press(browser, "#yes")
    assert eventually(lambda: commands_at(site[1])) == [("open", [2, 3, 7])]


@pytest.mark.parametrize("choice, roster", [
    (row(2), SITE.replace("2,gate-2", "2,gate-7").replace("7,gate-7", "7,gate-2")),
    (".zone[value=east]", SITE.replace("gate-2,gate,west", "gate-2,gate,east")),
], ids=["names traded", "zone grown"])
def test_a_page_that_has_missed_a_change_of_the_roster_opens_nothing(site, browser, cli, choice, roster):  # noqa: F811
    open_board(browser, site[1])
    await_text(browser, row(2), "gate-2")
    press(browser, choice)
    stop_polls(browser)
    rename(cli, site[1], roster)
    press(browser, OPEN)
    eventually(lambda: commands_at(site[1]) or text_of(browser, "#chosen-problem"))
    assert not commands_at(site[1])
    browser.execute_script("window.thaw()")
    if choice == row(2):
        await_text(browser, row(2), "gate-7")
        assert not text_of(browser, "#chosen")
    assert "Not sent: the roster has changed" in text_of(browser, "#side")


@pytest.mark.parametrize("zone", ["south", "west"], ids=["renamed", "emptied"])
def test_a_zone_that_has_gone_is_no_filter_any_more(site, browser, cli, zone):  # noqa: F811
    open_board(browser, site[1])
    press(browser, ".zone[value=east]")
    await_text(browser, "#unit-counts", "1 of 7 units")
    rename(cli, site[1], SITE.replace("gate,east", f"gate,{zone}"))
    eventually(lambda: not texts_of(browser, ".zone[value=east]"))
    assert len(texts_of(browser, ".unit")) == 7 and "Zone east has been renamed" in text_of(browser, "#unchosen")


def test_a_double_tap_on_send_is_one_command(lone_console, browser):
    open_page(browser, lone_console)
    hold_still(browser)
    browser.execute_script("document.getElementById('text').value = 'once'")
    double_tap(browser, aim_at(browser, "#send-button"))
    await_text(browser, "#commands .state", "accepted")
    assert texts_of(browser, "#commands .payload") == ["once"]


def test_a_button_closes_a_zone_whose_ids_would_not_fit_a_request(emberline, tmp_path, browser):
    gates = range(2, 1501)
    with contextlib.closing(LiveMesh(emberline, tmp_path, consoles=1, relays=len(gates),
                                     labels=dict.fromkeys(gates, ",all"), kinds=dict.fromkeys(gates, "gate"))) as mesh:
        mesh.start_medium()
        [console] = mesh.consoles
        console.start()
        open_board(browser, console)
        press(browser, ".zone[value=all]")
        press(browser, "#actions [value=close]")
        eventually(lambda: commands_at(console) or text_of(browser, "#chosen-problem"))
        assert commands_at(console) == [("close", list(gates))]
