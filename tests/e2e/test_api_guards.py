"""What the API refuses, and what it bounds."""

import base64
import json
import socket

from live_mesh import eventually

LOG_READERS_MAX = 384


def test_only_the_page_is_served_without_the_token(lone_console):
    for method, path in [("POST", "/v1/commands"), ("GET", "/v1/log"), ("GET", "/v1/status"), ("GET", "/metrics"),
                         ("POST", "/v1/sign-off"), ("POST", "/v1/start-at-present")]:
        assert lone_console.call(method, path, b"x", {"Authorization": None}).refusal == (401, "no_token")
        wrong = {"Authorization": f"Bearer {lone_console.token[:-1]}"}
        assert lone_console.call(method, path, b"x", wrong).refusal == (401, "wrong_token")
    page = lone_console.call("GET", "/", headers={"Authorization": None})
    assert page.status == 200 and lone_console.token.encode() not in page.body
    assert "frame-ancestors 'none'" in page.headers["Content-Security-Policy"]
    assert (lone_console.data / "api.json").stat().st_mode & 0o077 == 0


def test_another_sites_page_is_refused_even_with_the_token(lone_console):
    port = lone_console.address[1]

    def submit(**headers):
        return lone_console.call("POST", "/v1/commands", b"from a page", headers)

    assert submit(Origin="http://other.example").refusal == (403, "other_origin")
    assert submit(Origin="http://other.example", **{"Emberline-Page": "http://a"}).refusal == (403, "other_origin")
    consent = lone_console.call("OPTIONS", "/v1/commands", headers={"Origin": "http://other.example"})
    assert consent.status == 403 and "Access-Control-Allow-Headers" not in consent.headers
    assert submit(Origin="null").refusal == (403, "other_origin")
    rebound = f"other.example:{port}"
    assert submit(Host=rebound, Origin=f"http://{rebound}").refusal == (403, "other_host")
    assert submit(Host=f"localhost:{port}", Origin=f"http://localhost:{port}").status == 200
    assert len(lone_console.call("GET", "/v1/commands").lines) == 1


def test_a_bad_request_is_told_why_and_sends_nothing(lone_console):
    for query, cause in [({"expiry": 5}, "unknown option"), ({"expiry_s": "soon"}, "expiry_s must be"),
                         ({"expiry_s": "nan"}, "expiry_s must be"), ({"targets": "7,,8"}, "not a node id"),
                         ({"targets": 65536}, "not a node id"), ({"urgent": "yes"}, "true or false"),
                         ({"if_quiet_since": -1}, "whole number"), ({"wait": "confirmed"}, "targets"),
                         ({"retry_key": "k" * 129}, "128")]:
        answer = lone_console.submit(b"x", **query)
        assert answer.refusal == (400, "invalid") and cause in answer.json["message"]
    assert lone_console.submit(b"").refusal == (400, "invalid")
    for body in (b"x" * 1025, b"x" * 5_000_000, iter([b"x" * 600] * 2)):
        assert lone_console.submit(body).refusal == (413, "too_large")
    assert lone_console.call("GET", "/v1/log", **{"from": 0}).refusal == (400, "invalid")
    assert lone_console.call("GET", "/v1/commands/12").refusal == (404, "unknown_ticket")
    assert lone_console.call("GET", "/v1/sign-off").refusal == (405, "wrong_method")
    assert lone_console.call("GET", "/v2").refusal == (404, "not_found")
    with socket.create_connection(lone_console.address) as raw:
        raw.sendall(b"this is not HTTP\r\n\r\n")
        assert raw.recv(100).startswith(b"HTTP/1.1 400")
    assert lone_console.call("GET", "/v1/commands").lines == []


def test_readers_are_bounded_and_leave_room_for_operators(lone_console):
    def follow():
        return lone_console.open("GET", "/v1/log", follow="true")

    readers = [follow() for _ in range(LOG_READERS_MAX + 1)]
    statuses = [reader.status for reader in readers]
    assert statuses == [200] * LOG_READERS_MAX + [429]
    assert lone_console.send(b"still possible", wait="delivered")["index"] == 1
    assert lone_console.status()["delivered"] == 1
    for reader in readers:
        reader.close()
    eventually(lambda: lone_console.call("GET", "/v1/log").status == 200)


def test_a_reader_that_stops_reading_holds_nobody_up_and_misses_nothing(lone_console):
    with socket.socket() as slow:
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        slow.connect(lone_console.address)
        count = 60  # about 300 kB of lines, far more than the sockets between them hold
        slow.sendall(f"GET /v1/log?follow&limit={count} HTTP/1.0\r\n"
                     f"Authorization: Bearer {lone_console.token}\r\n\r\n".encode())
        payloads = [bytes([128 + number]) * 1024 for number in range(count)]
        for payload in payloads:
            lone_console.send(payload, wait="queued")
        assert len(lone_console.log(count)) == count

        with slow.makefile("rb") as stream:
            lines = stream.read().partition(b"\r\n\r\n")[2].splitlines()
    assert [base64.b64decode(json.loads(line)["payload_base64"]) for line in lines] == payloads
