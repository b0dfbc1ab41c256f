"""The console's page, in Chromium, while its console freezes, is emptied and is cut off."""

import shutil
import signal
import uuid

import pytest
from live_mesh import SPEED, eventually
from pages import await_text, lose_next_answer, text_of, texts_of
from test_console_page import await_empty_form, cut_link, open_page, send, try_again


def rows(browser):
    return [tuple(row) for row in browser.execute_script("""return [...document.querySelectorAll("#commands .payload")]
        .map((payload) => [payload.innerText, payload.nextSibling.innerText])""")]


def await_rows(browser, *wanted):
    try:
        eventually(lambda: rows(browser) == list(wanted))
    except AssertionError as failure:
        raise AssertionError(f"the rows are {rows(browser)}") from failure


def boot(node, in_reach=True, emptied=False):
    """At the same address, so that the page finds it again. Out of reach, its medium is one that no other node has."""
    node.kill()
    if emptied:
        shutil.rmtree(node.data)
    mesh, node.listen = node.mesh, node.url.removeprefix("http://")
    shared = mesh.medium, mesh.medium_address
    if not in_reach:
        mesh.medium_address = "127.0.0.1:0"
        mesh.start_medium()
    node.start()
    mesh.medium, mesh.medium_address = shared


def report(gate, index, outcome):
    eventually(lambda: gate.call("POST", f"/v1/log/{index}/{outcome}").status == 200)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_new_close_never_borrows_the_fate_of_one_whose_answer_was_lost(mesh, browser, emptied):
    (console, other), gate = mesh.consoles, mesh.relays[0]
    open_page(browser, console)
    console.process.send_signal(signal.SIGSTOP)
    send(browser, "close", targets=str(gate.id))
    await_rows(browser, ("close", "no answer"))
    console.process.send_signal(signal.SIGCONT)
    report(gate, 1, "done")
    await_rows(browser, ("close", "confirmed"))
    console.kill()
    eventually(lambda: other.log(1)[0]["age_min_s"] > 3 * SPEED)  # so that the next is surely later, on a slow host too
    other.send(b"open", targets=gate.id)
    boot(console, in_reach=emptied, emptied=emptied)
    send(browser, "close", targets=str(gate.id))
    await_rows(browser, ("close", "delivered" if emptied else "queued"), ("close", "confirmed"))
    if emptied:
        assert [(entry["text"], entry["verdict"]) for entry in gate.log(3)][1:] == [
            ("open", "applies"), ("close", "applies")]


def test_a_close_at_an_emptied_console_out_of_reach_gets_its_own_row_and_ends_as_not_sent(mesh, browser):
    console, gate = mesh.consoles[0], mesh.relays[0]
    open_page(browser, console)
    for text in "open", "close":
        send(browser, text, targets=str(gate.id))
        await_empty_form(browser)
    report(gate, 2, "done")
    await_rows(browser, ("close", "confirmed"), ("open", "delivered"))
    boot(console, in_reach=False, emptied=True)
    send(browser, "close", targets=str(gate.id), expiry="5 s")
    await_rows(browser, ("close", "expired"), ("close", "confirmed"), ("open", "delivered"))
    await_text(browser, "#commands li:last-child .reason", "no more reports will come")


def test_commands_that_an_emptied_console_has_lost_keep_their_rows(mesh, browser):
    console = mesh.consoles[0]
    boot(console, in_reach=False)
    open_page(browser, console)
    console.send(b"by a program", wait="queued")
    for text in "one", "two":
        send(browser, text)
        await_empty_form(browser)
    texts = ["two", "one", "by a program"]
    await_rows(browser, *((text, "queued") for text in texts))
    boot(console, in_reach=False, emptied=True)
    await_rows(browser, *((text, "unknown") for text in texts))
    browser.refresh()
    await_rows(browser, *((text, "unknown") for text in texts))
    assert all("may or may not have gone out" in reason for reason in texts_of(browser, "#commands .reason"))

    boot(console)
    try_again(browser)
    await_rows(browser, ("two", "accepted"), ("one", "unknown"), ("by a program", "unknown"))


@pytest.mark.parametrize("in_reach", [False, True])
def test_a_retry_at_an_emptied_console_never_denies_or_repeats_the_first_try(mesh, browser, in_reach):
    console, gate = mesh.consoles[0], mesh.relays[0]
    open_page(browser, console)
    cut_link(browser, lets_posts_arrive=True)
    send(browser, "close", targets=str(gate.id), expiry="30 s")
    report(gate, 1, "done")
    boot(console, in_reach=in_reach, emptied=True)
    browser.refresh()
    await_rows(browser, ("close", "no answer"))
    eventually(lambda: not in_reach or console.status()["source"])
    try_again(browser)
    await_rows(browser, ("close", "confirmed" if in_reach else "in doubt"))
    if in_reach:
        await_text(browser, "#commands .facts", "by an earlier try")
        console.send(b"last", targets=gate.id, wait="delivered")
        assert [entry["text"] for entry in gate.call("GET", "/v1/log").lines if entry["verdict"] == "applies"] == [
            "close", "last"]


def test_a_close_that_failed_and_lost_its_answer_can_be_sent_again(lone_console, browser):
    open_page(browser, lone_console)
    lose_next_answer(browser)
    send(browser, "close", targets="1")
    report(lone_console, 1, "failed")
    await_rows(browser, ("close", "failed"))
    send(browser, "close", targets="1")
    report(lone_console, 2, "done")
    await_rows(browser, ("close", "confirmed"), ("close", "failed"))
    keys = {uuid.UUID(command["retry_key"]) for command in lone_console.call("GET", "/v1/commands").lines}
    assert [key.version for key in keys] == [8, 8]


def test_a_part_of_the_page_that_fails_says_so_and_holds_up_no_other(lone_console, browser):
    open_page(browser, lone_console)
    browser.execute_script("""const real = window.fetch;
        window.fetch = (path, options) => (path.startsWith("v1/commands")
          ? new Response('{"error": "Bad Gateway", "message": "no upstream"}', { status: 502 })
          : real(path, options));""")
    send(browser, "close")
    await_rows(browser, ("close", "no answer"))
    lone_console.send(b"open")
    await_text(browser, "#log", "open")
    await_text(browser, "#alarms", "may be out of date")


def test_an_emptied_node_that_hears_nobody_says_that_it_cannot_tell(mesh, browser):
    relay = mesh.relays[0]
    boot(relay, in_reach=False, emptied=True)
    open_page(browser, relay)
    await_text(browser, "#summary", "hears no other node, so it cannot tell")
    assert "not founded" not in text_of(browser, "body") and "provision" not in text_of(browser, "body")
