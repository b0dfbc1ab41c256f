"""The page's map and board, in Chromium, and the routes that serve maps."""

import contextlib
import re
import shutil
import subprocess

import pytest
import yaml
from live_mesh import LiveMesh, LiveNode, eventually
from pages import await_text, is_wider_than_phone, text_of, texts_of, use_phone
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from test_console_page import await_empty_form, cut_link, open_page, send, tone_of_banner
from test_console_page_faults import boot

# Two valleys, 700 m apart, which only the saddle joins. The radios reach 500 m.
SITE = """id,name,type,zone,latitude,longitude
1,base,console,,38.5000,-122.4047
2,gate-2,gate,west,38.5008,-122.4040
3,<b>gate-3,gate,west,38.4992,-122.4040
4,siren-4,siren,west,38.5000,-122.4034
5,,relay,west,38.5000,-122.4042
6,saddle,relay,,38.5000,-122.4000
7,gate-7,gate,east,38.5000,-122.3960
"""
MIXED_ZONE = "id,role,kind,zone,x_m,y_m\n1,console,,,0,0\n" + "".join(
    f"{node},relay,{kind},west,{node * 20},0\n"
    for node, kind in enumerate(["gate", "", "boom gate", "relay", "sensor", "siren"], 2))


@pytest.fixture
def site(emberline, tmp_path, request):
    with contextlib.closing(LiveMesh(emberline, tmp_path, consoles=1, relays=0)) as mesh:
        shutil.rmtree(tmp_path / "bundles")
        (tmp_path / "nodes.csv").write_text(getattr(request, "param", SITE))
        subprocess.run([emberline, "provision", "nodes.csv", "--out", "bundles"], cwd=tmp_path, check=True)
        mesh.nodes = [LiveNode(mesh, node) for node in range(1, 8)]
        mesh.consoles = mesh.nodes[:1]
        mesh.start_medium()
        mesh.start()
        for node in mesh.nodes[1:]:
            node.attend()
        yield dict(enumerate(mesh.nodes, 1))


def open_board(browser, console, token=None):
    use_phone(browser)
    browser.get(f"{console.url}/#token={token or console.token}")
    await_text(browser, "#unit-counts", "units")


def press(browser, selector):
    """Finds and clicks in one step, since the page redraws."""
    eventually(lambda: browser.execute_script("""const found = document.querySelector(arguments[0]);
        return Boolean(found?.checkVisibility() && !found.disabled) && (found.click(), true)""", selector))


def tap_on_map(browser, node):
    x, y = eventually(lambda: browser.execute_script("""const box = document.querySelector(arguments[0])
        ?.getBoundingClientRect(); return box && [box.x + 12, box.y + 12]""", f".pin[data-node='{node}']"))
    chain = ActionChains(browser)
    chain.w3c_actions.pointer_action.move_to_location(int(x), int(y)).click()
    chain.perform()


def report(unit, index, outcome, **query):
    eventually(lambda: unit.call("POST", f"/v1/log/{index}/{outcome}", **query).status == 200)


def row(node):
    return f".unit[value='{node}']"


def await_outcome(browser, word, words=""):
    try:
        eventually(lambda: text_of(browser, "#chosen-sent .state") == word and words in text_of(browser, "#chosen"))
    except AssertionError as failure:
        raise AssertionError(text_of(browser, "#side")) from failure


def watch_banner(browser):
    """Every tone that it takes from now on, after each of the page's redraws."""
    browser.execute_script("""const banner = document.getElementById("banner");
        window.tones = new Set([banner.className]);
        new MutationObserver(() => window.tones.add(banner.className)).observe(banner, { attributes: true });""")
    return lambda: browser.execute_script("return [...window.tones]")


def test_a_crew_closes_a_zone_from_a_phone_and_finds_the_jammed_gate_and_the_dead_one(site, browser):
    console = site[1]
    for gate in 2, 3, 7:
        site[gate].call("POST", "/v1/state", state="open")
    open_board(browser, console)
    await_text(browser, "#headline", "All 7 units were well")
    await_text(browser, row(6), "Single point of failure for 1 other")
    assert not re.search("voter|view|index", text_of(browser, "body"), re.IGNORECASE)

    press(browser, ".zone[value=west]")
    press(browser, "#actions [value=close]")
    await_outcome(browser, "sent", "0 of 2 gates done")
    tones = watch_banner(browser)
    report(site[2], 1, "done", state="close")
    report(site[3], 1, "failed", reason="<i>jammed")
    await_outcome(browser, "failed", "1 of 2 gates done. Failed at <b>gate-3 (<i>jammed).")
    await_text(browser, "#headline", "<b>gate-3 has failed")
    await_text(browser, row(2) + " .reported", "closed")
    assert re.search(r"wanted\s+closed\s.*reported\s+open\s+\d+ (s|min) ago", text_of(browser, row(3)), re.DOTALL)
    assert "gate-3" in text_of(browser, ".unit") and not browser.find_elements(By.CSS_SELECTOR, "b, i")
    assert not is_wider_than_phone(browser)

    # A command for the siren hides neither what is wanted of the gates nor that one has failed.
    press(browser, "#actions [value=sound]")
    report(site[4], 2, "done")
    await_outcome(browser, "done", "1 of 1 siren done")
    await_text(browser, row(4) + " .reported", "done")
    await_text(browser, "#headline", "<b>gate-3 has failed")
    assert "good" not in tones()

    tap_on_map(browser, 3)
    await_text(browser, "#chosen-name", "gate-3")
    press(browser, "#actions [value=close]")
    report(site[3], 3, "done", state="close")
    await_outcome(browser, "done")
    await_text(browser, "#headline", "All 7 units were well")
    assert [entry["targets"] for entry in site[3].log(3)] == [[3]] * 3

    press(browser, "#unchoose")
    press(browser, "#whole-field")
    site[7].kill()
    await_text(browser, "#headline", "gate-7 is silent")
    await_text(browser, ".pin.is-bad[data-node='7']", "✕")
    assert "last heard" in text_of(browser, row(7)) and tone_of_banner(browser) == "bad"
    fetched = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert all(url.startswith(console.url + "/") for url in fetched)
    assert not [line for line in browser.get_log("browser") if line["source"] != "network"]


@pytest.mark.parametrize("site", [MIXED_ZONE], ids=["mixed"], indirect=True)
def test_the_page_and_the_api_both_await_a_member_whose_kind_is_blank_or_unknown(site, browser):
    console = site[1]
    open_board(browser, console)
    press(browser, ".zone[value=west]")
    press(browser, "#actions [value=close]")
    report(site[2], 1, "done")
    await_outcome(browser, "sent", "1 of 3 units done. No report yet from node 3, node 4.")
    report(site[4], 1, "done")
    await_outcome(browser, "sent", "2 of 3 units done. No report yet from node 3.")
    assert not console.call("GET", "/v1/commands").lines[0]["confirmed"] and tone_of_banner(browser) != "good"
    report(site[3], 1, "done")
    await_outcome(browser, "done")

    press(browser, "#actions [value=stop]")
    await_outcome(browser, "sent", "0 of 2 units done. No report yet from node 3, node 7.")
    assert texts_of(browser, "#actions button") == ["Close 3 units", "Open 3 units", "Stop 2 units", "Sound 2 units"]


def test_a_sensor_s_event_stands_in_the_banner_as_text_until_it_is_seen(site, browser):
    for gate in 2, 3, 7:
        site[gate].call("POST", "/v1/state", state="open")
    open_board(browser, site[1])
    site[7].call("POST", "/v1/events", b"<b>FIRE</b> 91C")
    await_text(browser, "#headline", "<b>FIRE</b> 91C")
    press(browser, "#events-seen")
    await_text(browser, "#headline", "All 7 units were well")
    assert "<b>FIRE</b> 91C" in text_of(browser, "#event-rows")
    assert not re.search(r"at least 0\b", text_of(browser, "#event-rows"))
    name, age, text = browser.execute_script("""return [...document.querySelector("#event-rows li").children]
        .map((part) => part.getBoundingClientRect().toJSON())""")
    assert name["top"] == age["top"] < text["top"] and text["width"] > name["width"] + age["width"]


def test_opening_many_and_a_mistyped_action_ask_first(site, browser):
    open_board(browser, site[1])
    press(browser, ".zone[value=west]")
    browser.execute_script("""document.querySelector("#actions [value=open]").click();
        document.getElementById("yes").click(); // a double tap""")
    await_text(browser, "#question", "Open 2 gates in zone west?")
    press(browser, "#no")
    browser.find_element(By.ID, "other-text").send_keys("clsoe\n")
    await_text(browser, "#question", "“clsoe” is not “close” or “open”")
    press(browser, "#no")
    press(browser, "#actions [value=close]")
    await_outcome(browser, "sent")
    press(browser, "#actions [value=open]")
    press(browser, "#yes")
    assert site[1].texts(2) == ["close", "open"]

    open_page(browser, site[1])
    send(browser, "hello", targets="node 5")
    await_empty_form(browser)
    send(browser, "OPEN", targets="zone:West")
    await_text(browser, "#question", "Open 2 gates in zone west?")
    assert site[1].log(3)[2]["targets"] == [5]


def test_nothing_looks_well_once_the_console_is_lost_and_a_lost_command_stands_until_it_is_seen(site, browser):
    console = site[1]
    site[2].call("POST", "/v1/state", state="close")
    open_board(browser, console)
    await_text(browser, row(2) + " .state.good", "closed")
    cut_link(browser, lets_posts_arrive=False, says_so="#headline")
    assert not texts_of(browser, "#board :is(.state.good, .is-good)") and "closed" in text_of(browser, row(2))
    press(browser, row(2))
    press(browser, "#actions [value=open]")
    await_outcome(browser, "unknown", "may or may not")

    boot(console, in_reach=False)
    browser.refresh()
    await_text(browser, "#units-doubt", "out of touch")
    console.send(b"close", targets=2, wait="queued", expiry_s=5)
    eventually(lambda: texts_of(browser, "#recent .state") == ["not sent", "unknown"])
    assert tone_of_banner(browser) == "bad"
    press(browser, "#recent li:last-child .seen")
    eventually(lambda: texts_of(browser, "#recent .state") == ["not sent"])


def test_a_command_that_no_unit_acts_on_keeps_the_banner_red_until_it_is_seen(lone_console, browser):
    open_board(browser, lone_console)
    lone_console.send(b"one", subject="water", wait="delivered")
    assert lone_console.submit(b"two", subject="water", if_quiet_since=0).json["error"] == "overridden"
    await_text(browser, "#headline", "A command has failed")
    press(browser, "#recent .seen")
    await_text(browser, "#headline", "This unit is well")


def test_a_wall_display_with_no_places_has_a_board_and_no_buttons(lone_console, browser):
    open_board(browser, lone_console, (lone_console.bundle / "read-token").read_text().strip())
    press(browser, row(1))
    await_text(browser, "#chosen-name", "node 1")
    assert "no map" in text_of(browser, "#links") and not texts_of(browser, "#map, #other, #actions, #check-links")


def test_each_condition_has_a_look_and_only_a_current_well_is_good(lone_console, browser, repository):
    schemas = yaml.safe_load((repository / "docs/openapi.yaml").read_text())["components"]["schemas"]
    names = schemas["Condition"]["enum"]
    open_board(browser, lone_console)
    known, current, stale = browser.execute_script("""return import("./condition.js").then((rules) => [
        Object.keys(rules.CONDITIONS), ...[true, false].map((isCurrent) =>
          arguments[0].filter((condition) => rules.conditionOf({ condition }, isCurrent).tone === "good"))])""",
                                                   [*names, "of a later release"])
    assert (sorted(known), current, stale) == (sorted(names), ["well"], [])


def test_a_report_on_its_way_is_neither_well_nor_a_call_for_attention(lone_console, browser):
    open_board(browser, lone_console)

    def banner(condition):
        return browser.execute_script("""const unit = { node: 9, condition: arguments[0] };
            return Promise.all([import("./condition.js"), import("./banner.js")]).then(([rules, banner]) => {
              const item = { unit, condition: rules.conditionOf(unit, true) };
              banner.showStanding({ role: "console", alarms: [] }, [item, item]);
              return [document.getElementById("banner").className, document.getElementById("headline").innerText];
            });""", condition)

    assert banner("moving") == ["wait", "Waiting for 2 reports"]
    # That the table of units is unread or late outranks a later start.
    assert eventually(lambda: (shown := banner("scheduled"))[1] != "Checking the units…" and shown) == [
        "plain", "2 units start later"]
    assert banner("not_done") == ["wait", "2 units need attention"]
    assert banner("failed") == ["bad", "2 units need attention"]


def features_at(console, **query):
    """Checked against RFC 7946, whose sections the comments name."""
    answer = console.call("GET", "/v1/nodes.geojson", stale="true", **query)
    assert answer.headers.get_content_type() == "application/geo+json"  # 12
    assert set(answer.json) == {"type", "features"} and answer.json["type"] == "FeatureCollection"  # 3.3, 4
    for feature in answer.json["features"]:
        assert set(feature) == {"type", "id", "geometry", "properties"} and feature["type"] == "Feature"  # 3.2
        assert feature["geometry"] is None or set(feature["geometry"]) == {"type", "coordinates"}  # 3.1
        assert set(feature["properties"]) == set(answer.json["features"][0]["properties"])
        assert not any(isinstance(value, (list, dict)) for value in feature["properties"].values())
    return {feature["id"]: feature for feature in answer.json["features"]}


def test_the_units_are_live_as_geojson(site):
    site[1].send(b"close", targets=2)
    report(site[2], 1, "done", state="close")
    eventually(lambda: features_at(site[1])[2]["properties"]["state"] == "close")
    [gate] = features_at(site[1], target="gate-2").values()
    assert gate["geometry"] == {"type": "Point", "coordinates": pytest.approx([-122.4040, 38.5008])}  # 3.1.1
    assert [gate["properties"][key] for key in ("name", "zones", "last_command_text")] == ["gate-2", "west", "close"]
    assert site[2].call("GET", "/v1/nodes.geojson").refusal == (409, "not_a_console")
    assert site[2].call("POST", "/v1/links").refusal == (409, "not_a_console")


def test_a_console_checks_the_links_of_801_units(make_mesh):
    [console] = make_mesh(consoles=1, relays=800).consoles
    console.start()
    assert console.call("POST", "/v1/links").status == 200


def test_geojson_of_more_units_than_one_part_holds_and_with_no_places(make_mesh):
    console = make_mesh(consoles=1, relays=63).consoles[0]
    console.start()
    assert {node: each["geometry"] for node, each in features_at(console).items()} == dict.fromkeys(range(1, 65))


def test_a_double_tap_is_one_command_though_the_console_answers_between(site, browser):
    open_board(browser, site[1])
    press(browser, row(4))
    await_text(browser, "#actions", "Sound")
    assert browser.execute_async_script("""const [answer] = arguments;
        const real = window.fetch;
        let posts = 0;
        window.fetch = async (path, options) =>
          (path.startsWith("v1/commands") && options.method === "POST"
            ? (posts += 1, { ok: true, text: async () => "" }) : real(path, options));
        const tap = () => document.querySelector("#actions [value=sound]").click();
        setTimeout(() => (tap(), setTimeout(() => answer(posts))), 200);
        tap();""") == 1
    eventually(lambda: texts_of(browser, "#actions [value=sound]:enabled"))
