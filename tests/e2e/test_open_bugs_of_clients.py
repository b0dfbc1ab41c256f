"""Open bugs in what clients are told."""

import uuid

from live_mesh import eventually
from open_bug import open_bug, promise

pytestmark = open_bug


def caught_up(consoles):
    eventually(lambda: all(console.status()["caught_up"] for console in consoles))
    return consoles


def test_a_subject_that_grows_as_it_is_folded_has_one_holder(mesh):
    holder, other = caught_up(mesh.consoles)
    subject = "İ" + "x" * 28
    first = holder.submit("take", subject=subject + "Ç", if_quiet_since=0)
    other.log(holder.send("mark")["index"])
    promise(first.status != 200 or other.submit("take", subject=subject + "ç", if_quiet_since=0).status != 200)


def test_a_refused_report_leaves_the_units_state(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    [entry] = gate.log(1, console.send("close", targets=gate.id, wait="accepted")["index"])
    caught_up([gate])
    assert gate.call("POST", f"/v1/log/{entry['cursor']}/failed", state="jammed").status == 200
    assert gate.call("POST", f"/v1/log/{entry['cursor']}/done", state="closed").status == 409
    gate.call("POST", "/v1/state", battery=42)
    row = eventually(lambda: (row := console.call("GET", "/v1/nodes", target=gate.id).json)["battery"] == 42 and row)
    promise(row["state"] == "jammed")


def test_a_command_is_found_by_its_uuid_in_either_case(lone_console):
    key = "abcdef00-0000-4000-8000-000000000001"
    lone_console.send("close", retry_key=key)
    promise(lone_console.call("GET", "/v1/commands", retry_key=key.upper()).lines)


def test_an_invalid_target_is_no_repeat_of_a_broadcast(lone_console):
    key = str(uuid.uuid4())
    lone_console.send("close", retry_key=key)
    promise(lone_console.submit("close", retry_key=key, targets=70000).status == 400)


def test_an_event_that_is_sent_though_refused_can_be_told_from_its_retry(mesh):
    console, unit = mesh.consoles[0], mesh.relays[0]
    unit.set_disk_full(True)
    answer = unit.call("POST", "/v1/events", "fire")
    assert answer.refusal == (503, "disk_failing")
    eventually(lambda: b'"fire"' in console.call("GET", "/v1/events").body)
    promise("id" in answer.json)


def test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    gate.log(console.send("open")["index"])
    gate.set_disk_full(True)
    index = console.send("close", wait="delivered")["index"]
    eventually(lambda: console.log(1, index)[0]["age_min_s"] > 15)
    console.send("later")
    status = eventually(lambda: (status := gate.status())["newest_index"] > index and status)
    promise(not status["caught_up"])
