"""The bridge knows a command's age only by the reading of its clock that the message echoes."""

import contextlib
import json
import os
import signal
import time

import pytest
from broker import Broker
from live_bridge import (ANSWERS, COMMANDS, LOG, await_answer, await_log, dated, end, start_bridge,
                         whole_log)
from live_mesh import eventually

EXPIRY_S = 20


@pytest.fixture
def broker(tmp_path):
    with contextlib.closing(Broker(tmp_path)) as made:
        made.start()
        yield made


def message(text, **options):
    return {"retry_key": text, "text": text, "targets": [1], **options}


@pytest.mark.parametrize("has_clock", [False, True])
def test_a_command_that_waited_before_the_broker_is_not_sent_as_fresh(lone_console, broker, has_clock):
    client, sender = broker.client(), broker.client("sender")
    start_bridge(lone_console, broker, "--commands")
    date = dated(sender) if has_clock else {}
    sender.close()
    sender.mqtt.publish(COMMANDS, json.dumps(message("open", expiry_s=EXPIRY_S, **date)), qos=1)
    time.sleep(EXPIRY_S + 1)
    sender.mqtt.reconnect()
    sender.mqtt.loop_start()
    await_answer(client, "open", state="unsent")
    assert ("`clock`" in await_answer(client, "open").get("message", "")) != has_clock
    assert whole_log(lone_console) == []


def test_an_age_counts_from_the_reading_and_is_unknown_without_one(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    first = lone_console.mesh.send_until_live_at(lone_console)["index"] + 1
    date = dated(client)
    time.sleep(3)
    client.publish(COMMANDS, message("dated", expiry_s=600, **date))
    client.publish(COMMANDS, message("undated"))
    known, unknown = lone_console.log(2, start=first)
    assert known["waited_s"] >= 3 and known["age_s"] >= 3 and known["expiry"] == "live"
    assert (unknown["age_s"], unknown["age_max_s"], unknown["catch_up"]) == (None, None, True)
    assert await_answer(client, "undated")["expiry_s"] == 30


def test_a_command_that_was_published_late_in_an_outage_is_sent(lone_console, broker):
    """The outage began when the machine did."""
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    last_reading = dated(client)["clock"].partition(".")[0] + ".0"
    outage_s = time.clock_gettime(time.CLOCK_BOOTTIME)
    expiry_s = min(outage_s / 2, 1e7)
    client.publish(COMMANDS, message("early", expiry_s=expiry_s, clock=last_reading))
    client.publish(COMMANDS, message("late", expiry_s=expiry_s, clock=last_reading, after_clock_s=outage_s))
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "early", state="unsent")
    await_answer(client, "late", state="accepted")


def test_a_wait_across_a_reboot_has_no_bound(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    for text, expiry in ("open", {"expiry_s": 86400}), ("usual", {}), ("close", {"expiry_s": "never"}):
        client.publish(COMMANDS, message(text, clock="an-earlier-boot.5", **expiry))
    await_answer(client, "open", state="unsent")
    await_answer(client, "usual", state="unsent")
    await_answer(client, "close", state="accepted")
    assert whole_log(lone_console) == ["close"] and lone_console.log(1)[0]["age_max_s"] is None


def test_an_undated_command_that_waited_for_a_frozen_bridge_has_run_out(lone_console, broker):
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    bridge.send_signal(signal.SIGSTOP)
    os.waitpid(bridge.pid, os.WUNTRACED)
    client.publish(COMMANDS, message("open"))
    time.sleep(31)
    bridge.send_signal(signal.SIGCONT)
    await_answer(client, "open", state="unsent")
    assert whole_log(lone_console) == []


def test_a_date_that_cannot_be_true_is_refused(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    clock = dated(client)["clock"]
    dates = [{"clock": wrong} for wrong in (clock + "000", clock + "x", "noon", None, time.time(), [clock])]
    dates += [{"after_clock_s": 1}] + [{"clock": clock, "after_clock_s": wrong} for wrong in (-1, "1", 1e300, 3600)]
    for date in dates:
        client.publish(COMMANDS, message("open", **date))
    eventually(lambda: len(client.texts(ANSWERS)) >= len(dates))
    assert all(answer["error"] == "invalid" and "clock" in answer["message"] for answer in client.documents(ANSWERS))
    assert whole_log(lone_console) == []


def test_an_entry_that_waited_at_the_broker_does_not_pass_for_fresh(lone_console, broker):
    broker.client("away").close()
    start_bridge(lone_console, broker)
    lone_console.mesh.send_until_live_at(lone_console)
    index = eventually(lambda: lone_console.submit(b"open", expiry_s=EXPIRY_S, wait="delivered").json["index"])
    eventually(lambda: lone_console.log(1, start=index)[0]["expiry"] == "expired")
    back = broker.client("away")
    await_log(back, index)
    *_, lasting, brief = back.documents(LOG)
    assert brief["expired"] and brief["expiry"] != "live" and (lasting["expired"], lasting["expiry"]) == (False, "live")
    assert all(entry["age_s"] is None and entry["age_max_s"] is None and entry["catch_up"]
               for entry in (lasting, brief))
