"""`emberline bridge`, between a real node and a real broker."""

import os
import signal
import subprocess
import time

import pytest
from broker import Broker
from live_bridge import (ANSWERS, COMMANDS, LOG, arguments, await_answer, await_log, dated, end,
                         has_unread_command, next_session, saved_index, send, start_bridge, whole_log)
from live_mesh import eventually


@pytest.fixture
def broker(tmp_path):
    made = Broker(tmp_path)
    yield made
    made.close()


def test_the_log_has_no_gap_through_restarts_of_the_bridge_the_broker_and_the_node(lone_console, broker):
    broker.start()
    client = broker.client()
    send(lone_console, 600)
    bridge = start_bridge(lone_console, broker)
    await_log(client, 600)
    eventually(lambda: client.documents("emberline/1/cursor")[-1]["index"] == saved_index(lone_console) == 600)

    end(bridge)
    eventually(lambda: client.texts("emberline/1/status") == ["online", "offline"])
    send(lone_console, 5)
    bridge = start_bridge(lone_console, broker)
    assert bridge.first_index == 601
    await_log(client, 605)

    broker.end()
    send(lone_console, 5)
    broker.start()
    await_log(client, 610)

    lone_console.kill()
    lone_console.start()
    await_log(client, send(lone_console, 5))
    client.publish(COMMANDS, {"retry_key": "a", "text": "commands are not switched on"})
    assert set(whole_log(lone_console)) == {"x"}


def test_what_a_crashed_broker_had_acknowledged_and_lost_is_published_again(lone_console, broker):
    broker.start()
    broker.client().close()
    bridge = start_bridge(lone_console, broker)
    broker.end()
    broker.start()
    next_session(bridge)
    send(lone_console, 5)
    eventually(lambda: saved_index(lone_console) == 5)
    broker.end(signal.SIGKILL)
    broker.start()
    client = broker.client()
    await_log(client, send(lone_console, 1))


def test_a_command_is_submitted_once_however_often_it_comes(lone_console, broker):
    broker.start()
    client = broker.client()
    client.publish(COMMANDS, {"retry_key": "old", "text": "retained long ago"}, retain=True)
    bridge = start_bridge(lone_console, broker, "--commands")
    close = {"retry_key": "a&b", "text": "close: é", "targets": [1], "urgent": True, "expiry_s": "never"}
    client.publish(COMMANDS, close)
    client.publish(COMMANDS, close)
    assert await_answer(client, "a&b", index=1)["urgent"]
    assert eventually(lambda: client.documents(LOG))[0]["authenticated"]
    eventually(lambda: lone_console.call("POST", "/v1/log/1/done").status == 200)
    await_answer(client, "a&b", confirmed=True)

    end(bridge)
    client.publish(COMMANDS, close)
    client.publish(COMMANDS, {"retry_key": "b", "payload_base64": "AP8=", "expiry_s": "never"})
    broker.end()
    broker.start()
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "b", state="accepted")
    assert whole_log(lone_console) == ["close: é", "\\x00\\xff"]


@pytest.mark.parametrize("node_took_it", [False, True])
def test_a_command_outlives_a_bridge_that_dies_while_submitting_it(lone_console, broker, node_took_it):
    broker.start()
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    await_log(client, send(lone_console, 1))
    await_answer(client, "", state="accepted")
    lone_console.process.send_signal(signal.SIGSTOP)
    client.publish(COMMANDS, {"retry_key": "a", "text": "close", "expiry_s": "never"})
    eventually(lambda: has_unread_command(lone_console))
    if node_took_it:
        bridge.send_signal(signal.SIGSTOP)
        lone_console.process.send_signal(signal.SIGCONT)
        lone_console.log(2)
    end(bridge)
    lone_console.kill()
    lone_console.start()
    start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, {"retry_key": "b", "text": "next", "expiry_s": "never"})
    await_answer(client, "b", state="accepted")
    assert whole_log(lone_console) == ["x", "close", "next"]


@pytest.mark.parametrize("suspended", [False, True])
def test_a_wait_at_the_broker_counts_towards_expiry_and_age(lone_console, broker, suspended):
    broker.start()
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    if suspended:
        bridge.send_signal(signal.SIGSTOP)
        os.waitpid(bridge.pid, os.WUNTRACED)
    else:
        end(bridge)
    client.publish(COMMANDS, {"retry_key": "a", "text": "stale", "expiry_s": 4, **dated(client)})
    client.publish(COMMANDS, {"retry_key": "b", "text": "patient", "expiry_s": 600, "targets": [1], **dated(client)})
    time.sleep(5)
    if suspended:
        bridge.send_signal(signal.SIGCONT)
    else:
        start_bridge(lone_console, broker, "--commands")
    await_answer(client, "a", state="unsent")
    await_answer(client, "b", state="accepted")
    assert lone_console.log(1)[0]["age_s"] >= 5
    assert whole_log(lone_console) == ["patient"]


@pytest.mark.parametrize("cursor_is_lost", [False, True])
def test_every_command_of_a_long_outage_is_answered_with_its_true_fate(lone_console, broker, cursor_is_lost):
    broker.start()
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    taken = {"retry_key": "taken", "text": "taken before"}
    client.publish(COMMANDS, taken)
    await_answer(client, "taken", index=1)
    end(bridge)
    eventually(lambda: client.texts("emberline/1/status")[-1] == "offline")
    held = client.documents("emberline/1/cursor")[-1]
    held["mark"]["drained_ms"] -= 31_000  # so the outage has been longer than the default expiry
    client.publish("emberline/1/cursor", held, retain=True)
    client.messages.clear()
    keys = [f"old-{number}" for number in range(50)]  # more than the broker sends at a time
    for message in [taken, *({"retry_key": key, "text": "of any age"} for key in keys)]:
        client.publish(COMMANDS, message)
    cursor = lone_console.mesh.folder / "cursor.json"
    if cursor_is_lost:
        cursor.unlink()
    start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, {"retry_key": "new", "text": "fresh"})
    await_answer(client, "new", state="accepted")
    for key in keys:
        await_answer(client, key, state="unsent")
    assert {answer["state"] for answer in client.documents(ANSWERS) if answer["retry_key"] == "taken"} == {"accepted"}
    assert whole_log(lone_console) == ["taken before", "fresh"]


def test_a_bad_message_is_answered_and_submits_nothing(lone_console, broker):
    broker.start()
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    good = {"retry_key": "a", "text": "close"}
    cases = [(b"close gate 7", "JSON object"), (b"", "JSON object"), (b"[" * 100_000, "8192 bytes"),
             ({"text": "close"}, "needs a retry_key"), ({**good, "payload_base64": "AA=="}, "either text or"),
             ({**good, "expiry": 5}, "expiry"), ({**good, "first_try": True}, "cannot set first_try"),
             ({**good, "text": "x" * 1025}, "1024"), ({**good, "targets": [1] * 2000}, "too long"),
             ({**good, "subject": False}, "subject"), ({**good, "urgent": []}, "urgent"),
             ({**good, "urgent": ""}, "urgent"), ({**good, "targets": []}, "targets"),
             ({**good, "targets": [None]}, "targets"),
             ({"retry_key": "a", "payload_base64": "QQ==QQ=="}, "base 64"),
             (b'{"retry_key": "a", "text": "open", "targets": [2], "targets": [3]}', "given twice"),
             (b'{"retry_key": "a", "text": "open"}\0 and more', "JSON object"),
             ({**good, "if_quiet_since": None}, "if_quiet_since")]
    for message, _ in cases:
        client.publish(COMMANDS, message)
    eventually(lambda: len(client.texts(ANSWERS)) == len(cases))
    for answer, (_, words) in zip(client.documents(ANSWERS), cases):
        assert words in answer["message"] and answer["error"]
    assert client.documents(ANSWERS)[-1]["retry_key"] == "a"
    assert whole_log(lone_console) == []


def test_tls_and_a_password_work_and_a_refused_entry_does_not_count_as_published(lone_console, broker, cli, tmp_path):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "key.pem", "-out", "ca.pem",
                    "-subj", "/CN=broker", "-addext", f"subjectAltName=IP:{broker.host}"], cwd=tmp_path, check=True)
    subprocess.run(["mosquitto_passwd", "-c", "-b", tmp_path / "users", "crew", "two words"], check=True)
    (tmp_path / "password").write_text("two words\n")
    (tmp_path / "rights").write_text("user crew\ntopic emberline/#\ntopic other/1/cursor\ntopic other/1/status\n")
    broker.start("\n".join(f"{name} {tmp_path / file}" for name, file in [
        ("certfile", "ca.pem"), ("keyfile", "key.pem"), ("password_file", "users"), ("acl_file", "rights")]))
    send(lone_console, 300)
    secure = ("--ca-file", "ca.pem", "--user", "crew", "--password-file", "password")

    assert "refused this client" in cli(*arguments(lone_console, broker, *secure[:4]), code=1).stderr
    assert "refused a message to other/1/log" in cli(
        *arguments(lone_console, broker, *secure, "--topic", "other"), code=1).stderr
    assert saved_index(lone_console) == 0
    bridge = start_bridge(lone_console, broker, *secure)
    eventually(lambda: saved_index(lone_console) == 300)
    end(bridge)

    (tmp_path / "cursor.json").write_text('{"mesh": "0123456789abcdef", "index": 3}')
    assert "is for mesh 0123456789abcdef" in cli(*arguments(lone_console, broker), code=2).stderr


def test_the_bridge_publishes_each_event_once(lone_console, broker):
    broker.start()
    client = broker.client()
    start_bridge(lone_console, broker)
    for count, text in enumerate((b"smoke", b"fire"), 1):
        lone_console.call("POST", "/v1/events", text)
        eventually(lambda: len(client.documents("emberline/1/events")) >= count)
    assert [event["text"] for event in client.documents("emberline/1/events")] == ["smoke", "fire"]


@pytest.mark.parametrize("options", [(), ("--commands",)])
def test_only_the_events_that_a_crashed_broker_has_lost_are_published_again(lone_console, broker, options):
    def raise_event(text, client):
        lone_console.call("POST", "/v1/events", text.encode())
        eventually(lambda: any(event["text"] == text for event in client.documents("emberline/1/events")))
        return [event["text"] for event in client.documents("emberline/1/events")]

    broker.start()
    client = broker.client()
    bridge = start_bridge(lone_console, broker, *options)
    raise_event("smoke", client)
    # The cursor that counts a later entry counts the event too.
    send(lone_console, 1)
    eventually(lambda: any(cursor["index"] == 1 for cursor in client.documents("emberline/1/cursor")))
    client.close()
    for text, ending in (("fire", signal.SIGTERM), ("flood", signal.SIGKILL)):
        broker.end(ending)
        broker.start()
        next_session(bridge)
        client = broker.client()
        heard = raise_event(text, client)
        client.close()
    assert heard == ["fire", "flood"]
