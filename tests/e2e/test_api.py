"""Commands and the log, over HTTP."""

import base64
import http.client
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_mesh import eventually
from tokens import now_ms, span


def test_every_node_hands_over_the_same_bytes_in_the_same_order(mesh):
    payloads = [bytes(range(256)) * 4, b"\0", b"two\r\nlines"] + [b"command %d" % number for number in range(9)]
    with ThreadPoolExecutor(4) as pool:
        sent = list(pool.map(lambda place: mesh.consoles[place % 2].send(payloads[place]), range(len(payloads))))
    assert {command["state"] for command in sent} == {"accepted"}

    logs = [[(entry["index"], base64.b64decode(entry["payload_base64"])) for entry in node.log(len(payloads))]
            for node in mesh.nodes]
    assert all(log == logs[0] for log in logs)
    assert [index for index, _ in logs[0]] == list(range(1, len(payloads) + 1))
    assert sorted(payload for _, payload in logs[0]) == sorted(payloads)
    assert mesh.relays[0].submit(b"x").refusal == (409, "not_a_console")


def test_plain_curl_submits_and_reads(lone_console):
    def curl(path, *arguments):
        command = ["curl", "-sSf", "--noproxy", "*", "--oauth2-bearer", lone_console.token, *arguments,
                   lone_console.url + path]
        return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)

    assert curl("/v1/commands?wait=delivered", "-d", "a+b=c&d")["index"] == 1
    assert curl("/v1/log")["text"] == "a+b=c&d"
    assert curl("/v1/log", "--http1.0")["index"] == 1


def test_a_reader_resumes_from_its_cursor_and_another_meshes_is_refused(lone_console):
    for text in (b"one", b"two", b"three"):
        lone_console.send(text, wait="delivered")
    mesh_id = lone_console.status()["mesh"]
    with lone_console.open("GET", "/v1/log", follow="true", mesh=mesh_id, **{"from": 3}) as stream:
        assert json.loads(stream.readline())["text"] == "three"
        lone_console.send(b"four")
        assert json.loads(stream.readline())["index"] == 4
    assert lone_console.call("GET", "/v1/log", **{"from": 5}).lines == []
    assert lone_console.call("GET", "/v1/log", mesh="0123456789abcdef").refusal == (409, "other_mesh")


def test_an_entry_is_live_with_an_age_and_after_a_restart_is_catch_up(mesh):
    relay = mesh.relays[0]
    live = mesh.send_until_live_at(relay)
    assert 0 <= live["age_s"] <= 11
    relay.kill()
    relay.start()
    [again] = relay.log(1, start=live["index"])
    assert (again["catch_up"], again["age_s"]) == (True, None)


def test_a_retry_makes_no_second_command_even_across_a_kill(mesh):
    console = mesh.consoles[0]
    first = console.send(b"close gate 7", retry_key="gate 7/α")
    console.kill()
    console.start()
    assert console.send(b"close gate 7", retry_key="gate 7/α")["ticket"] == first["ticket"]
    assert console.submit(b"open gate 7", retry_key="gate 7/α").json["ticket"] != first["ticket"]
    assert console.send(b"close gate 7", retry_key="gate 7/α")["ticket"] == first["ticket"]
    console.send(b"last")
    assert mesh.relays[0].texts(3) == ["close gate 7", "open gate 7", "last"]


def test_expired_and_superseded_commands_are_told_and_never_reach_the_inbox(stranded_console):
    console = stranded_console
    assert console.submit(b"stale", expiry_s=0.5).refusal == (410, "expired")
    waiting = console.submit(b"open", targets=3, expiry_s="never", timeout_s=0.2)
    assert waiting.refusal == (504, "timed_out")
    console.send(b"routine", wait="queued")
    console.send(b"close", targets=3, urgent="true", wait="queued")

    for relay in console.mesh.relays:
        relay.start()
    lost = console.call("GET", f"/v1/commands/{waiting.json['ticket']}", wait="accepted")
    assert lost.refusal == (409, "overtaken") and lost.json["superseded_by"] == [1]
    console.send(b"last")
    assert [(entry["text"], entry["targets"]) for entry in console.log(4)] == [
        ("close", [3]), ("open", []), ("routine", []), ("last", [])]


@pytest.mark.parametrize("speed", [1, 4])
def test_a_command_submitted_as_a_freeze_ends_gets_its_whole_expiry(stranded_console, speed):
    console, mesh, expiry_s = stranded_console, stranded_console.mesh, 4  # on the wall
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium(speed=speed)
    console.await_radio()
    console.process.send_signal(signal.SIGSTOP)
    time.sleep(2 * expiry_s)
    mesh.medium.send_signal(signal.SIGSTOP)  # so that the command is sure to come before the clock's jump
    console.process.send_signal(signal.SIGCONT)
    began = time.monotonic()
    command = console.send(b"close", expiry_s=speed * expiry_s, wait="queued", given=span(now_ms(), now_ms() + 1))
    mesh.medium.send_signal(signal.SIGCONT)
    assert console.call("GET", f"/v1/commands/{command['ticket']}", wait="accepted").refusal == (410, "expired")
    assert time.monotonic() - began > expiry_s / 2  # a slow host only makes this later


def test_receipts_go_from_unknown_to_delivered_to_the_applications_report(mesh):
    console, gate, siren = mesh.consoles[0], mesh.relays[0], mesh.relays[1]
    siren.stop()
    command = console.send(b"close", targets=f"{gate.id},{siren.id}")

    def receipts():
        return [receipt["state"] for receipt in console.command(command)["receipts"]]

    eventually(lambda: receipts() == ["delivered", "unknown"])
    assert gate.call("POST", "/v1/log/1/done").status == 200
    assert mesh.relays[2].call("POST", "/v1/log/1/done").refusal == (404, "not_a_target")
    eventually(lambda: receipts() == ["done", "unknown"])
    assert not console.command(command)["confirmed"]

    siren.start()
    assert siren.log(1)[0]["catch_up"]
    eventually(lambda: siren.call("POST", "/v1/log/1/failed").status == 200)
    assert console.call("GET", f"/v1/commands/{command['ticket']}", wait="confirmed").refusal == (409, "failed")


def test_an_overridden_operator_is_told_and_every_node_agrees(mesh):
    first, second = mesh.consoles
    first.send(b"close", targets=3, if_quiet_since=0)
    assert second.submit(b"open", targets=3, if_quiet_since=0).refusal == (409, "overridden")
    for node in mesh.nodes:
        assert [entry["verdict"] for entry in node.log(2)] == ["applies", "overridden"]


def test_a_follower_sees_a_command_go_from_queued_to_accepted(stranded_console):
    stranded_console.send(b"go", wait="queued")
    with stranded_console.open("GET", "/v1/commands", follow="true") as stream:
        assert json.loads(stream.readline())["state"] == "queued"
        for relay in stranded_console.mesh.relays:
            relay.start()
        assert any(json.loads(line)["state"] == "accepted" for line in stream)


def test_one_connection_serves_many_requests(lone_console):
    connection = http.client.HTTPConnection(*lone_console.address)
    sockets = set()
    for _ in range(3):
        connection.request("POST", "/v1/commands", b"x", {"Authorization": f"Bearer {lone_console.token}"})
        assert json.load(connection.getresponse())["state"] == "accepted"
        sockets.add(connection.sock)
    assert len(sockets) == 1
    connection.close()


def test_metrics_are_in_prometheus_format(lone_console):
    lone_console.send(b"x", wait="delivered")
    lines = lone_console.call("GET", "/metrics").body.decode().splitlines()
    samples = {name: float(value) for name, value in (line.split() for line in lines if not line.startswith("#"))}
    assert samples["emberline_delivered_index"] == 1
    assert samples["emberline_disk_writes_total"] > 0
    declared = {name + suffix for _, _, name, kind in (line.split() for line in lines if line.startswith("# TYPE"))
                for suffix in (["_bucket", "_sum", "_count"] if kind == "histogram" else [""])}
    assert {name.partition("{")[0] for name in samples} == declared


def test_a_condition_past_the_log_is_refused_unless_the_console_is_merely_behind(mesh):
    first, second = mesh.consoles
    for console in mesh.consoles:
        assert console.submit(b"open", targets=3, if_quiet_since=1, timeout_s=0.1).refusal == (400, "past_log")
    with ThreadPoolExecutor(1) as pool:
        early = pool.submit(eventually, lambda: second.submit(b"open", targets=3, if_quiet_since=1).json.get("index"))
        first.send(b"close", targets=3)
        assert early.result() == 2


def test_an_urgent_command_supersedes_another_only_for_its_own_targets(stranded_console):
    console = stranded_console
    routine = console.send(b"open", targets="2,3,4", wait="queued")
    console.send(b"close", targets=3, urgent="true", wait="queued")
    for relay in console.mesh.relays:
        relay.start()
    assert [entry["targets"] for entry in console.log(2)] == [[3], [2, 4]]
    answer = console.call("GET", f"/v1/commands/{routine['ticket']}", wait="delivered", timeout_s=180)
    assert answer.refusal == (409, "overtaken") and "superseded at node 3; entry 1 holds" in answer.json["summary"]
    assert [receipt["state"] for receipt in answer.json["receipts"]] == ["delivered", "cancelled", "delivered"]


def test_the_longest_payload_travels_with_its_tag_targets_and_expiry(mesh):
    payload = b"x" * 1024
    mesh.consoles[0].send(payload, retry_key="k", targets="1,2,3,4,5,6,7", if_quiet_since=0, expiry_s=3600)
    [entry] = mesh.relays[-1].log(1)
    assert entry["text"] == payload.decode() and entry["retry_tag"] and entry["expires_after_s"] > 3000
