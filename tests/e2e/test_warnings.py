"""A message to consoles stands there until somebody has seen it, and its sender sees who has."""

import json

import pytest
from live_mesh import PATIENCE_S, eventually
from pages import aim_at, await_text, is_wider_than_phone, tap, text_of
from test_board import open_board, press
from test_new_incident import begin
from test_python_client import client  # noqa: F401
from test_sectors import catch_up, step, trucks  # noqa: F401

LEAVE = "ALL CREWS LEAVE NOW"


def warnings(console):
    return [line["text"] for line in console.call("GET", "/v1/warnings", stale="true").lines]


def test_a_warning_reaches_every_other_console_and_its_sender_sees_who_has_seen_it(trucks, cli):  # noqa: F811
    base, second, third = trucks
    third.kill()
    sender = base.mesh.spawn("warn", LEAVE, "--data", base.data, "--timeout", PATIENCE_S, "--json")
    eventually(lambda: warnings(second) == [LEAVE])
    assert f"truck-1: {LEAVE}" in cli("warn", "--data", second.data, code=1).stdout
    cli("warn", "--seen", "--data", second.data)
    second.kill()
    second.start()
    eventually(lambda: second.status()["caught_up"])
    assert warnings(second) == warnings(base) == []
    eventually(lambda: "1 of 2 done; no word from truck-3" in base.call("GET", "/v1/commands").json["summary"])

    third.start()
    eventually(lambda: warnings(third) == [LEAVE] and third.status()["caught_up"])
    cli("warn", "--seen", "--data", third.data)
    sent = json.loads(sender.stdout.read())
    assert sender.wait() == 0 and sent["confirmed"] and sent["urgent"]


def test_no_later_message_hides_one_and_a_new_incident_ends_all(trucks, cli, client):  # noqa: F811
    base, second, third = trucks
    client.Node(base.data).warn("open the map", to="truck-2")
    client.Node(base.data).warn(LEAVE)
    base.send("not a message", targets=second.id, wait="delivered")
    catch_up(third, base)
    assert (warnings(second), warnings(third)) == ([LEAVE, "open the map"], [LEAVE])
    console = client.Node(second.data)
    console.seen(console.warnings()[0])
    assert warnings(second) == ["open the map"]
    second.log(1, start=begin(cli, base))
    assert warnings(second) == []


def test_an_offer_and_a_seizure_are_warnings_and_an_accept_counts_as_seen(trucks):  # noqa: F811
    first, second, _ = trucks
    step(first, "take")
    step(first, "offer", to=second.id)
    eventually(lambda: warnings(second) == ["Offer of sector-3: see the sectors"])
    step(second, "accept")
    assert warnings(second) == []
    catch_up(first, second)
    step(first, "seize", reason="no answer", after=first.call("GET", "/v1/sectors").json["index"])
    eventually(lambda: warnings(second) == ["Seizure of sector-3 (no answer): see the sectors"])


def test_an_offer_that_was_withdrawn_is_no_warning(trucks):  # noqa: F811
    first, second, _ = trucks
    step(first, "take")
    second.log(step(first, "offer", to=second.id).json["index"])
    assert warnings(second) == ["Offer of sector-3: see the sectors"]
    second.log(step(first, "take").json["index"])
    assert warnings(second) == []


def test_a_step_that_counted_for_nothing_is_no_warning_and_one_that_did_hides_no_crews(trucks, cli):  # noqa: F811
    first, second, _ = trucks
    first.log(step(second, "take").json["index"])
    first.send("seize sector-3 from 2 after 0: lost a race", subject="sector", targets=second.id, topic="message",
               require_proof="true")
    first.send(LEAVE, topic="message", urgent="true")
    step(first, "take", "sector-4")
    second.log(step(first, "offer", "sector-4", to=second.id).json["index"])
    assert warnings(second) == [LEAVE, "Offer of sector-4: see the sectors"]
    assert "blank" in cli("warn", " \u00a0", "--data", first.data, code=2).stderr


def test_the_page_warns_and_sounds_until_seen(trucks, browser):  # noqa: F811
    base, second, _ = trucks
    open_board(browser, second)
    browser.execute_script("""window.rings = 0;
        const start = OscillatorNode.prototype.start;
        OscillatorNode.prototype.start = function () { window.rings += 1; start.call(this); };""")
    tap(browser, aim_at(browser, "#standing"))
    sent = base.send("<b>" + LEAVE, topic="message")
    await_text(browser, "#banner.bad", "<b>" + LEAVE)
    eventually(lambda: browser.execute_script("return window.rings") >= 2)
    assert not is_wider_than_phone(browser)
    press(browser, "#warning-rows button")
    eventually(lambda: LEAVE not in text_of(browser, "#banner"))
    eventually(lambda: base.command(sent)["receipts"][0]["state"] == "done")

    press(browser, "#show-crews")
    browser.execute_script("document.getElementById('warn-text').value = 'wind has turned'")
    press(browser, "#warn button")
    [warning] = eventually(lambda: base.call("GET", "/v1/warnings").lines)
    base.call("POST", f"/v1/log/{warning['cursor']}/done")
    await_text(browser, "#owed", "Seen by truck-1. Not seen yet by truck-3.")


def test_a_console_that_has_not_caught_up_does_not_say_that_no_warning_waits(trucks, cli, client):  # noqa: F811
    base, second, _ = trucks
    second.kill()
    base.send(LEAVE, topic="message")
    base.mesh.swap([node for node in base.mesh.nodes if node is not second], [second])
    assert "whether a warning waits" in cli("warn", "--data", second.data, code=4).stderr
    with pytest.raises(client.Refused, match="not caught up"):
        client.Node(second.data).warnings()


def test_a_truck_that_carries_a_siren_is_warned_and_told_of_a_seizure(trucks, cli):  # noqa: F811
    base, second, third = trucks
    roster = base.mesh.folder / "nodes.csv"
    roster.write_text(roster.read_text().replace("truck-2,,console", "truck-2,,siren"))
    base.log(cli("provision", roster, "--out", "bundles", "--rename", "--data", base.data, "--json")["index"])
    base.log(step(second, "take").json["index"])
    assert step(base, "seize", reason="no answer").status == 200
    assert [receipt["target"] for receipt in base.send(LEAVE, topic="message")["receipts"]] == [second.id, third.id]
    eventually(lambda: warnings(second) == [LEAVE, "Seizure of sector-3 (no answer): see the sectors"])


def test_a_warning_awaits_a_truck_that_was_added_and_has_never_been_on(trucks, cli):  # noqa: F811
    base = trucks[0]
    roster = base.mesh.folder / "added.csv"
    roster.write_text("id,role,name\n40,console,truck-40\n")
    cli("provision", roster, "--out", "bundles", "--rename", "--data", base.data)
    assert [receipt["target"] for receipt in base.send(LEAVE, topic="message")["receipts"]] == [2, 3, 40]
