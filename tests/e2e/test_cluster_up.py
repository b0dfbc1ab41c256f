"""`cluster up` and its page."""

import json
import os
import signal
import urllib.error
import urllib.request

import pytest
from live_mesh import eventually
from pages import await_post, await_text, hold_posts, release_post, text_of
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.action_builder import ActionBuilder
from selenium.webdriver.common.actions.pointer_input import PointerInput
from selenium.webdriver.common.by import By
from small_cluster import NODES, Background, processes_naming, rows_of, write_scenario


class Cluster:
    def __init__(self, process):
        self.process = process
        self.access = json.loads(process.stdout.readline())

    def call(self, path, body=None, **headers):
        request = urllib.request.Request(self.access["url"] + path, body,
                                         {"Authorization": f"Bearer {self.access['token']}", **headers})
        try:
            with urllib.request.urlopen(request) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def each(self, key):
        return {node["id"]: node[key] for node in self.call("/v1/state")[1]["nodes"]}

    def pid_of(self, node):
        return next(row["pid"] for row in rows_of(self.access["addresses"]) if row["id"] == str(node))


@pytest.fixture
def cluster(emberline, tmp_path):
    with Background(emberline, tmp_path) as start:
        yield Cluster(start("cluster", "up", write_scenario(tmp_path / "scenario"), "--out", tmp_path / "mesh",
                            "--speed", 5))


def test_people_use_the_mesh_while_its_processes_are_killed(cluster, cli, tmp_path):
    addresses = cluster.access["addresses"]
    assert os.stat(addresses).st_mode & 0o077 == 0
    assert "a mesh may be up there already" in cli("cluster", "up", "scenario", "--out", "mesh", code=2).stderr
    assert cluster.call("/v1/send?console=1", b"close gate 7")[1]["index"] == 1

    os.kill(int(cluster.pid_of(5)), signal.SIGKILL)
    eventually(lambda: cluster.pid_of(5) == "")
    time_before = cluster.call("/v1/state")[1]["t_s"]
    [medium] = [pid for pid, arguments in processes_naming(tmp_path / "mesh").items() if arguments[1] == "medium"]
    os.kill(medium, signal.SIGKILL)
    cli("send", "--cluster", addresses, "--node", 2, "open gate 7")
    assert cluster.call("/v1/state")[1]["t_s"] > time_before

    assert cluster.call("/v1/boot", b"5")[0] == 200
    eventually(lambda: set(cluster.each("index").values()) == {2})
    assert "open gate 7" in cli("log", "--cluster", addresses, "--node", 5).stdout

    cluster.process.send_signal(signal.SIGINT)
    assert cluster.process.wait() == 0
    assert not processes_naming(tmp_path / "mesh") and not list((tmp_path / "mesh").iterdir())


def test_the_page_is_guarded_like_a_nodes_api(cluster):
    assert cluster.call("/v1/state", Authorization="")[0] == 401
    assert cluster.call("/v1/kill", b"3", Authorization="Bearer wrong")[0] == 401
    assert cluster.call("/v1/kill", b"3", Origin="http://elsewhere.example")[0] == 403
    assert cluster.call("/v1/kill", b"3", Host="elsewhere.example")[0] == 403
    assert cluster.call("/v1/kill?3")[0] == 404
    assert cluster.call("/v1/kill", b"3,99") == (400, {"error": "invalid", "message": "there is no node 99"})
    assert all(cluster.each("up").values())


def test_a_click_kills_a_node_and_a_loop_cuts_nodes_off(cluster, browser):
    def shows(name, words):
        eventually(lambda: words in browser.find_element(By.ID, name).text)

    def pointer_at(x, y, actions):
        return actions.move_to_element_with_offset(canvas, round(x), round(y))

    browser.get(cluster.access["url"])
    shows("problem", "it holds the token")
    browser.get(cluster.access["page"])
    shows("up", "12 of 12")
    browser.find_element(By.CSS_SELECTOR, "#send button").click()
    shows("newest", "1")
    shows("lag", "0, 0")
    eventually(lambda: int(browser.find_element(By.ID, "voters").text) > 0)

    # The field is 1,000 m wide, and nodes 5 and 11 are on its eastern edge, with node 5 halfway up.
    canvas = browser.find_element(By.ID, "map")
    east = canvas.size["width"] / 2 - 28
    pointer_at(east, 0, ActionChains(browser)).click().perform()
    shows("up", "11 of 12")
    shows("tip", "down")
    shows("tip", "Node 5")
    eventually(lambda: cluster.pid_of(5) == "")
    browser.find_element(By.ID, "boot").click()
    shows("up", "12 of 12")

    loop = pointer_at(east - 40, -250, ActionChains(browser)).click_and_hold()
    for corner in [(east + 20, -250), (east + 20, 50), (east - 40, 50)]:
        pointer_at(*corner, loop)
    loop.release().perform()
    eventually(lambda: [node for node, cut in cluster.each("partitioned").items() if cut] == [5, 11])
    browser.find_element(By.CSS_SELECTOR, "#send button").click()
    eventually(lambda: cluster.each("index") == {node: 1 if node in (5, 11) else 2 for node in NODES})
    shows("lag", "0, 1")
    hold_posts(browser)
    pointer_at(-60, -200, ActionChains(browser)).click_and_hold().move_by_offset(20, 0).release().perform()
    pointer_at(east, 0, ActionChains(browser)).context_click().perform()
    browser.find_element(By.ID, "heal").click()
    shows("lag", "0, 0")
    await_post(browser, 0)
    assert browser.execute_script("return window.held.length") == 1, "a small drag or a right click did something"


def test_a_tap_finds_a_console_under_a_relay_and_asks_before_it_kills(cluster, browser):
    browser.get(cluster.access["page"])
    await_text(browser, "#up", "12 of 12")
    picked = browser.execute_async_script("""import("./map.js").then(({ FieldMap }) => {
        const map = new FieldMap(document.querySelector("#map").cloneNode(), { onPoint() {} });
        const unit = { x_m: 0, y_m: 0, up: true, index: 0 };
        map.show({ nodes: [{ ...unit, id: 1, console: false }, { ...unit, id: 2, console: true }] }, 0);
        arguments[0](map.nodeAt(0, 0).id);
      })""")
    assert picked == 2

    size = browser.find_element(By.ID, "map").size
    tap = ActionBuilder(browser, mouse=PointerInput("touch", "finger"))
    tap.pointer_action.move_to_location(size["width"] - 28, size["height"] // 2).pointer_down().pointer_up()
    hold_posts(browser)
    tap.perform()
    await_text(browser, "#tip", "Node 5")
    assert text_of(browser, "#toggle") == "Kill"
    browser.find_element(By.ID, "toggle").click()
    await_text(browser, "#toggle", "Boot")
    await_post(browser, 0)
    assert browser.execute_script("return window.held.length") == 1


def test_the_result_is_the_newest_commands_and_a_stopped_order_is_announced(cluster, browser):
    browser.get(cluster.access["page"])
    await_text(browser, "#up", "12 of 12")
    hold_posts(browser)
    browser.find_element(By.ID, "text").send_keys(" slowly\n")
    await_post(browser, 0)
    browser.find_element(By.ID, "text").send_keys(" and again\n")
    release_post(browser, 1)
    await_text(browser, "#outcome", "again”: accepted")
    release_post(browser, 0)
    eventually(lambda: not text_of(browser, "#stopped"))

    cluster.call("/v1/kill", b"3,4,5,6,9,10,11,12")
    await_text(browser, "#stopped", "No console is delivering. Console 1: ")
    assert "again”: accepted" in text_of(browser, "#outcome")


def test_a_double_click_on_send_makes_one_command(cluster, browser):
    browser.get(cluster.access["page"])
    eventually(lambda: "12 of 12" in browser.find_element(By.ID, "up").text)
    ActionChains(browser).double_click(browser.find_element(By.CSS_SELECTOR, "#send button")).perform()
    eventually(lambda: "accepted" in browser.find_element(By.ID, "outcome").text)
    cluster.call("/v1/send?console=1", b"last")
    eventually(lambda: min(cluster.each("index").values()) >= 2)
    assert set(cluster.each("index").values()) == {2}


def test_only_a_targets_own_application_reports_on_a_persons_command(cluster, cli):
    where = ("--cluster", cluster.access["addresses"])
    sent = cli("send", "close: gate 7", "--to", 7, "--wait", "delivered", *where, "--json")
    later = cli("send", "open: gate 7", "--to", 7, "--wait", "delivered", *where, "--json")
    assert [command["receipts"][0]["state"] for command in (sent, later)] == ["delivered"] * 2
    assert not cli("status", "--command", sent["ticket"], *where, "--json")["confirmed"]
