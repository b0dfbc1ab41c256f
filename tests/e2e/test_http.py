"""The API's HTTP, as unusual clients and a proxy speak it."""

import contextlib
import gzip
import http.client
import json
import select
import shutil
import signal
import socket
import time

import pytest
from live_mesh import PATIENCE_S, eventually

LOG_READERS_MAX = 384
COMMAND_WAITERS_MAX = 448
REQUEST_TIME_MAX_S = 10


def begin(node, line, headers="", body=b""):
    """Sends a request as it is given, and gives its socket."""
    raw = socket.create_connection(node.address, timeout=PATIENCE_S)
    raw.sendall(f"{line} HTTP/1.1\r\nAuthorization: Bearer {node.token}\r\n{headers}\r\n".encode() + body)
    return raw


def answer_on(raw):
    with raw, raw.makefile("rb") as stream:
        return stream.read()


def test_a_blank_value_makes_no_command_urgent(lone_console):
    assert lone_console.submit("open", urgent="").refusal == (400, "invalid")


def test_a_compressed_command_is_refused_and_not_sent(lone_console):
    packed = gzip.compress(b"close gate 7")
    chunks = b"%x\r\n%s\r\n0\r\n\r\n" % (len(packed), packed)
    for codings in ("gzip, chunked", "gzip\r\nTransfer-Encoding: chunked", "gzip"):
        raw = begin(lone_console, "POST /v1/commands", f"Transfer-Encoding: {codings}\r\n", chunks)
        assert answer_on(raw).startswith(b"HTTP/1.1 501")
    assert lone_console.call("POST", "/v1/commands", packed, {"Content-Encoding": "gzip"}).status == 415
    assert lone_console.call("GET", "/v1/commands").lines == []
    assert lone_console.send(iter([b"close ", b"gate 7"]))["text"] == "close gate 7"


@pytest.mark.parametrize("start", [b"1;", b"0\r\nTrailer: "], ids=["chunk line", "trailer"])
def test_an_endless_line_is_refused_before_it_ends(lone_console, start):
    raw = begin(lone_console, "POST /v1/commands", "Transfer-Encoding: chunked\r\n", start + b"x" * 20_000)
    assert answer_on(raw).startswith(b"HTTP/1.1 400")
    assert lone_console.send(b"still here")


def test_a_request_that_reaches_a_frozen_node_outlasts_its_connections_idle_time(lone_console):
    headers = {"Authorization": f"Bearer {lone_console.token}"}
    with contextlib.closing(http.client.HTTPConnection(*lone_console.address, timeout=PATIENCE_S)) as kept:
        kept.request("GET", "/v1/status", headers=headers)
        kept.getresponse().read()
        lone_console.call("GET", "/v1/status")  # so the first connection's idle time has begun
        lone_console.process.send_signal(signal.SIGSTOP)
        kept.request("POST", "/v1/commands?wait=queued", b"close", headers | {"Cookie": "takes-many-reads" * 300})
        time.sleep(REQUEST_TIME_MAX_S + 1)
        lone_console.process.send_signal(signal.SIGCONT)
        assert json.load(kept.getresponse())["text"] == "close"


def test_a_client_that_half_closes_gets_its_answer(lone_console):
    raw = begin(lone_console, "POST /v1/commands?wait=delivered", "Content-Length: 5\r\n", b"hello")
    raw.shutdown(socket.SHUT_WR)
    head, _, body = answer_on(raw).partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 200 OK") and json.loads(body)["index"] == 1


@pytest.mark.parametrize("query", ["", "follow&limit=300"])
def test_a_reader_that_half_closes_gets_all_of_a_stream(lone_console, query):
    for _ in range(299):
        lone_console.send(b"x" * 200, wait="queued")
    lone_console.send(b"last", wait="delivered")
    with begin(lone_console, f"GET /v1/log?{query}") as raw:
        raw.recv(1, socket.MSG_PEEK)
        raw.shutdown(socket.SHUT_WR)
        answer = http.client.HTTPResponse(raw)
        answer.begin()
        assert [json.loads(line)["index"] for line in answer.read().splitlines()] == list(range(1, 301))


def test_a_follower_that_half_closes_gets_the_next_entry(lone_console):
    with begin(lone_console, "GET /v1/log?follow&limit=1") as raw:
        answer = http.client.HTTPResponse(raw)
        answer.begin()
        raw.shutdown(socket.SHUT_WR)
        lone_console.send(b"later")
        assert json.loads(answer.read())["text"] == "later"


def test_a_follower_that_half_closes_and_may_have_left_keeps_no_other_out(lone_console):
    def follow():
        raw = clients.enter_context(begin(lone_console, "GET /v1/log?follow&limit=1"))
        answer = clients.enter_context(http.client.HTTPResponse(raw))
        answer.begin()
        return raw, answer

    with contextlib.ExitStack() as clients:
        *others, (raw, answer) = [follow() for _ in range(LOG_READERS_MAX)]
        raw.shutdown(socket.SHUT_WR)
        assert raw.recv(1) == b"0"  # so the node has found it still there
        answer.close()
        raw.close()
        others.append(follow())
        assert (others[-1][1].status, follow()[1].status) == (200, 429)
        lone_console.send(b"later")
        assert {json.loads(answer.read())["text"] for _, answer in others} == {"later"}


def test_clients_that_go_away_give_their_places_back(stranded_console):
    ticket = stranded_console.send(b"stuck", wait="queued")["ticket"]
    for path, places, status in [("/v1/log?follow", LOG_READERS_MAX, 200),
                                 (f"/v1/commands/{ticket}?wait=accepted&timeout_s=3600", COMMAND_WAITERS_MAX, 504)]:
        def probe(path=path):
            with begin(stranded_console, "GET " + path.replace("3600", "0")) as raw:
                return int(raw.recv(100).split()[1])

        clients = [begin(stranded_console, f"GET {path}") for _ in range(places)]
        eventually(lambda: probe() == 429)
        for client in clients:
            if status == 200:
                client.recv(1000)  # with it unread, closing would reset the connection
            client.sendall(b"\r\n")
        assert stranded_console.status()
        for client in clients:
            client.close()
        eventually(lambda: probe() == status)


def test_head_a_wrong_method_and_a_whole_url_are_answered_by_the_standard(lone_console):
    lone_console.send(b"one", wait="delivered")
    for path in ("/", "/v1/status", "/v1/log?follow"):
        answer = answer_on(begin(lone_console, f"HEAD {path}", "Connection: close\r\n"))
        assert answer.startswith(b"HTTP/1.1 200") and answer.partition(b"\r\n\r\n")[2] == b""
    assert lone_console.call("PUT", "/v1/commands").headers["Allow"] == "POST, GET, HEAD"
    assert lone_console.call("POST", "/").headers["Allow"] == "GET, HEAD"
    for host, status in [(lone_console.url, b"200"), ("http://other.example", b"403")]:
        raw = begin(lone_console, f"GET {host}/v1/status", "Host: localhost\r\nConnection: close\r\n")
        assert answer_on(raw).split()[1] == status


def behind_nginx(node, settings=""):
    """Starts nginx before the node, and gives the options that reach it that way."""
    folder = node.mesh.folder
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    uses = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}} http {{ access_log off; "
        + "".join(f"{use}_temp_path {folder}/{use}; " for use in uses)
        + f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {node.url}; {settings} }} }} }}")
    node.mesh.spawn("-e", folder / "nginx.err", "-c", folder / "nginx.conf",
                    program=shutil.which("nginx") or "/usr/sbin/nginx")

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    eventually(is_listening)
    return ["--url", f"http://127.0.0.1:{port}", "--token-file", node.bundle / "api-token"]


def test_behind_a_proxy_a_follower_sees_each_entry_at_once(lone_console):
    # A proxy that buffers lets the line go only when it gives up on the node.
    proxied = behind_nginx(lone_console, "proxy_read_timeout 1h;")
    lone_console.send(b"evacuate", wait="delivered")
    follower = lone_console.mesh.spawn("log", "--follow", *proxied)
    assert select.select([follower.stdout], [], [], PATIENCE_S)[0]
    assert "evacuate" in follower.stdout.readline()


def test_a_proxys_own_answer_decides_nothing(stranded_console, cli):
    proxied = behind_nginx(stranded_console, "proxy_read_timeout 1s;")
    timed_out = cli("send", "open gate 7", "--expiry", "never", *proxied, code=4).stderr
    [command] = stranded_console.call("GET", "/v1/commands").lines
    assert "HTTP status 504" in timed_out and f"--retry-key {command['retry_key']}" in timed_out
    cli("send", "", *proxied, code=2)  # the node's own refusal
    stranded_console.kill()
    assert "HTTP status 502" in cli("send", "close gate 7", *proxied, code=3).stderr  # at reading the clock
    cli("status", *proxied, code=3)
