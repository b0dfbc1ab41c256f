"""A "close" is not cancelled by an urgent command that may have been given before it."""

import uuid

import pytest
from test_console_page_faults import boot
from test_overtaking_and_names import fate


@pytest.mark.parametrize("first, second, state", [
    ("open", "close", "queued"), ("stop", "sound", "queued"), ("open", "open", "queued"),
    ("close", "open", "cancelled")])
def test_a_wait_is_only_an_upper_bound(stranded_console, first, second, state):
    stranded_console.send(first, targets=3, urgent="true", expiry_s="never", wait="queued")
    stranded_console.call("POST", "/v1/commands", second, targets=3, waited_s=3600, expiry_s="never", wait="queued")
    routine = [command for command in stranded_console.call("GET", "/v1/commands").lines if not command["urgent"]]
    assert [command["state"] for command in routine] == [state]


def test_the_retry_of_an_old_open_spares_a_close_from_before_a_restart(mesh):
    base, truck = mesh.consoles
    urgent = {"targets": 3, "urgent": "true", "expiry_s": "never"}
    key = uuid.uuid4()
    boot(truck, in_reach=False)
    base.send("open", retry_key=key, **urgent)
    close = truck.send("close", retry_key=uuid.uuid4(), first_try="true", wait="queued", **urgent)
    truck.send("open", retry_key=key, wait="queued", **urgent)
    boot(truck)
    assert fate(truck, close)["state"] == "accepted"
    end = truck.send("end", targets=3, wait="delivered")["index"]
    gate = next(node for node in mesh.nodes if node.id == 3)
    assert [entry["text"] for entry in gate.log(end) if entry["verdict"] == "applies"][-3:] == ["open", "close", "end"]
