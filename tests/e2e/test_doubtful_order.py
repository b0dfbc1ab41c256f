"""A command is not cancelled by an urgent command that may have been given before it."""

import time
import uuid
import zlib

import pytest
from live_mesh import eventually
from test_console_page_faults import boot
from test_overtaking_and_names import fate
from test_shift_change import begin_to_pass


@pytest.mark.parametrize("first, second, state", [
    ("open", "close", "queued"), ("stop", "sound", "queued"), ("open", "open", "queued"),
    ("raise", "lower", "queued"), ("close", "open", "cancelled"), ("sound", "stop", "cancelled")])
def test_a_wait_is_only_an_upper_bound(stranded_console, first, second, state):
    stranded_console.send(first, targets=3, urgent="true", expiry_s="never", wait="queued")
    stranded_console.call("POST", "/v1/commands", second, targets=3, waited_s=3600, expiry_s="never", wait="queued")
    routine = [command for command in stranded_console.call("GET", "/v1/commands").lines if not command["urgent"]]
    assert [command["state"] for command in routine] == [state]


@pytest.mark.parametrize("old, new", [("open", "close"), ("raise", "lower")])
def test_the_retry_of_an_old_command_spares_one_from_before_a_restart(mesh, old, new):
    base, truck = mesh.consoles
    urgent = {"targets": 3, "urgent": "true", "expiry_s": "never"}
    key = uuid.uuid4()
    boot(truck, in_reach=False)
    base.send(old, retry_key=key, **urgent)
    close = truck.send(new, retry_key=uuid.uuid4(), first_try="true", wait="queued", **urgent)
    truck.send(old, retry_key=key, wait="queued", **urgent)
    boot(truck)
    assert fate(truck, close)["state"] == "accepted"
    end = truck.send("end", targets=3, wait="delivered")["index"]
    gate = next(node for node in mesh.nodes if node.id == 3)
    assert [entry["text"] for entry in gate.log(end) if entry["verdict"] == "applies"][-3:] == [old, new, "end"]


@pytest.mark.parametrize("old, new", [("sound", "stop"), ("close", "open")])
def test_a_logged_retry_spares_a_newer_command_at_a_console_that_restarted_cut_off(mesh, old, new):
    truck = mesh.consoles[1]
    urgent = {"targets": 3, "urgent": "true", "expiry_s": "never"}
    key = uuid.uuid4()
    truck.log(mesh.consoles[0].send(old, retry_key=key, wait="delivered", **urgent)["index"])
    boot(truck, in_reach=False)
    newer = truck.send(new, wait="queued", **urgent)
    time.sleep(1)  # longer than any error in dating
    assert truck.send(old, retry_key=key, wait="queued", **urgent)["repeat"]
    assert truck.command(newer)["state"] == "queued"


def dated(ms, text, targets, urgent):
    digits = f"{7:08x}{ms:011x}{0:07x}"
    checksum = zlib.crc32(f"{digits} {urgent:d} {targets} {text}".encode()) & 0xFFFF
    return {"targets": targets, "urgent": str(urgent).lower(), "expiry_s": "never",
            "retry_key": f"{digits[:8]}-{digits[8:12]}-8{digits[12:15]}-8{digits[15:18]}-{digits[18:]}{checksum:04x}"}


@pytest.mark.parametrize("older, later, is_sent", [("close", "sound: the fire is close", True),
                                                   ("close", "open, and stop the sirens", False),
                                                   ("sound: the fire is close", "stop", False)])
def test_an_urgent_retry_gives_way_by_the_actions_and_not_by_other_words(mesh, older, later, is_sent):
    base, truck = mesh.consoles
    truck.log(base.send(later, wait="delivered", **dated(20, later, 3, True))["index"])
    retry = truck.submit(older, **dated(10, older, 3, True)).json
    assert (fate(truck, retry)["state"] == "accepted") == is_sent


def test_an_open_to_a_name_keeps_its_date_when_it_is_passed_on(named_mesh):
    heir, leaver = named_mesh.consoles
    boot(leaver, in_reach=False)
    leaver.send("open", wait="queued", first_try="true", **dated(10, "open", "gate-6", False))
    heir.send("close", wait="delivered", first_try="true", **dated(20, "close", "gate-6", True))
    boot(heir, emptied=True)  # so that only the log knows of it
    eventually(lambda: heir.status()["caught_up"])
    begin_to_pass(leaver, heir)
    passed, = [command for command in heir.call("GET", "/v1/commands").lines if command.get("text") == "open"]
    assert fate(heir, passed)["state"] == "unsent"


def test_a_console_that_signs_off_logs_its_countermand_first(mesh):
    base, truck = mesh.consoles
    opening = {"targets": 3, "expiry_s": "never", "retry_key": uuid.uuid4()}
    closing = {"targets": 3, "expiry_s": "never", "retry_key": uuid.uuid4(), "urgent": "true"}
    boot(truck, in_reach=False)
    truck.send("open", first_try="true", wait="queued", **opening)
    truck.send("close", first_try="true", wait="queued", **closing)
    base.send("close", **closing)
    boot(truck)
    truck.call("POST", "/v1/sign-off")
    eventually(lambda: "order" in [entry["verdict"] for entry in base.call("GET", "/v1/log", stale="true").lines])
    assert base.submit("open", **opening).json["state"] == "unsent"


@pytest.mark.parametrize("texts, reason", [(["open", "close"], "an urgent command came after it"),
                                           (["close", "stop"], None)])
def test_an_older_urgent_open_is_not_passed_on_since_its_close_may_be_logged(stranded_console, texts, reason):
    for text in texts:
        stranded_console.send(text, targets=3, urgent="true", expiry_s="never", retry_key=uuid.uuid4(),
                              first_try="true", wait="queued")
    passages = stranded_console.call("POST", "/v1/held/commands").lines
    assert [passage["stays_because"] for passage in passages] == [reason, None]
