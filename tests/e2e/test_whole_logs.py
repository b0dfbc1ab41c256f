"""A part of a log never passes for the whole, and an import leaves a folder that its node can use."""

import http.client
import json
import os
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_http import behind_nginx


def test_an_export_at_a_node_that_cannot_save_says_that_its_end_is_missing(mesh: LiveMesh, cli: Any) -> None:
    console, other = mesh.consoles
    other.send(b"one")
    console.log(1)
    eventually(lambda: console.status()["caught_up"])
    console.set_disk_full(True)
    other.send(b"two")
    eventually(lambda: console.status()["newest_index"] == 2)
    part = cli("log", "export", "part.jsonl", "--data", console.data, "--json", code=4)
    assert (part["complete"], part["entries"], part["newest_index"]) == (False, 1, 2)


def test_an_export_takes_in_no_message_for_a_closed_stream(mesh: LiveMesh, tmp_path: Path) -> None:
    mesh.consoles[0].send(b"one")
    relay = mesh.relays[0]  # its export has a remark
    relay.log(1)
    eventually(lambda: relay.status()["caught_up"])
    subprocess.run([mesh.program, "log", "export", tmp_path / "log.jsonl", "--data", relay.data], check=True,
                   preexec_fn=lambda: os.close(2))
    assert [line[0] for line in (tmp_path / "log.jsonl").read_text().splitlines()] == ["{"]


def test_a_warning_of_the_store_is_not_printed_among_the_entries(lone_console: LiveNode) -> None:
    def fill_disk() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    lone_console.send(b"one", wait="delivered")
    lone_console.kill()
    shown = subprocess.run(
        [lone_console.mesh.program, "log", "--json", "--bundle", lone_console.bundle, "--data", lone_console.data],
        check=True, capture_output=True, text=True,
        preexec_fn=fill_disk)
    assert "cannot write" in shown.stderr
    assert [json.loads(line)["text"] for line in shown.stdout.splitlines()] == ["one"]


def test_a_node_that_dies_resets_an_answer_that_has_no_chunks(lone_console: LiveNode) -> None:
    with socket.create_connection(lone_console.address, timeout=PATIENCE_S) as proxy:
        proxy.sendall(f"GET /v1/log?follow HTTP/1.0\r\nAuthorization: Bearer {lone_console.token}\r\n\r\n".encode())
        assert b" 200 " in proxy.recv(1 << 16)
        lone_console.kill()
        with pytest.raises(ConnectionResetError):
            proxy.recv(1 << 16)


def ask_in_http_1_0(node: LiveNode, url: str, target: str) -> http.client.HTTPResponse:
    host, port = url.removeprefix("http://").split(":")
    with socket.create_connection((host, int(port)), timeout=PATIENCE_S) as link:
        link.sendall(f"GET {target} HTTP/1.0\r\nAuthorization: Bearer {node.token}\r\n\r\n".encode())
        answer = http.client.HTTPResponse(link)
        answer.begin()
        return answer


@pytest.mark.parametrize("before, settings", [(1, ""), (1, "proxy_http_version 1.1;"), (60, "")])
def test_a_read_that_is_cut_off_behind_nginx_does_not_pass_for_whole(
        mesh: LiveMesh, before: int, settings: str) -> None:
    console, relay = mesh.consoles[0], mesh.relays[-1]
    for _ in range(before):
        console.send(b"x" * 500, wait="queued", expiry_s="never")
    last = console.send(b"close", expiry_s=86400)["index"]
    relay.log(1, start=console.send(b"later")["index"])
    target = f"/v1/log?from=1&limit={last}"
    with ask_in_http_1_0(relay, behind_nginx(relay, settings)[1], target) as whole:
        assert [json.loads(line)["index"] for line in whole.read().splitlines()] == list(range(1, last + 1))
    for node in mesh.nodes:
        node.stop()  # which leaves every entry in its table
    with closing(sqlite3.connect(relay.data / "node.db")) as database, database:
        database.execute("DELETE FROM entries WHERE place = ?", [last])
    relay.start()  # alone, it cannot refill that
    with ask_in_http_1_0(relay, behind_nginx(relay, settings)[1], target) as part:
        if before == 1 and not settings:
            assert (part.status, json.load(part)["error"]) == (503, "refilling")
        else:
            with pytest.raises(json.JSONDecodeError):
                json.loads(part.read().splitlines()[-1])


@contextmanager
def proxy_of_first_lines(node: LiveNode, ends_at_once: Callable[[str], bool] = lambda path: False) -> Iterator[Any]:
    """Gives the options that lead to it."""
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            path, _, query = self.path.partition("?")
            with node.open("GET", path, **dict(urllib.parse.parse_qsl(query, keep_blank_values=True))) as answer:
                line = b"" if ends_at_once(self.path) else answer.readline()
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n" + line)

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield "--url", f"http://127.0.0.1:{proxy.server_port}", "--token-file", node.bundle / "api-token"
        finally:
            proxy.shutdown()


def test_log_sees_through_a_proxy_that_ends_each_answer_after_one_line(lone_console: LiveNode, cli: Any) -> None:
    for text in (b"one", b"two", b"three"):
        lone_console.send(text, wait="delivered")
    with proxy_of_first_lines(lone_console) as way:
        assert "ended too soon" in cli("log", *way, code=3).stderr
        followed = cli("log", "--follow", "--limit", 3, "--format", "jsonl", *way).stdout
    assert [json.loads(line)["text"] for line in followed.splitlines()] == ["one", "two", "three"]


def test_a_follower_with_a_tail_keeps_to_its_start_when_it_connects_again(lone_console: LiveNode, cli: Any) -> None:
    def send_during_first_read(path: str) -> bool:
        for text in (b"two", b"three") if "tail" in path else ():
            lone_console.send(text, wait="delivered")
        return "tail" in path

    lone_console.send(b"one", wait="delivered")
    with proxy_of_first_lines(lone_console, send_during_first_read) as way:
        followed = cli("log", "--follow", "--from", 3, "--tail", 5, "--limit", 1, "--format", "jsonl", *way).stdout
    assert json.loads(followed)["text"] == "three"


@pytest.mark.parametrize("options, shown", [([], ["b2", "a3", "a4"]), (["--subject", "a"], ["a1", "a3", "a4"])])
def test_a_follower_that_is_cut_off_before_its_first_line_still_shows_its_tail(
        lone_console: LiveNode, cli: Any, options: list[str], shown: list[str]) -> None:
    def send(*texts: str) -> None:
        for text in texts:
            lone_console.send(text, subject=text[0], wait="delivered")

    def send_during_first_read(path: str) -> bool:
        if "tail" in path:
            send("a4", "a5", "a6")
        return "tail" in path

    send("a1", "b2", "a3")
    with proxy_of_first_lines(lone_console, send_during_first_read) as way:
        followed = cli("log", "--follow", "--tail", 2, "--limit", 3, "--format", "jsonl", *options, *way).stdout
    assert [json.loads(line)["text"] for line in followed.splitlines()] == shown


def test_a_follower_takes_no_end_of_the_log_from_a_node_that_has_not_caught_up(mesh: LiveMesh) -> None:
    relay = mesh.relays[-1]
    relay.log(1, start=mesh.consoles[0].send(b"one")["index"])
    for node in mesh.nodes:
        node.kill()
    relay.start()
    follower = subprocess.run([mesh.program, "log", "--follow", "--tail", "0", "--data", relay.data],
                              capture_output=True, text=True, timeout=PATIENCE_S)
    assert follower.returncode == 1 and "add --stale" in follower.stderr


def test_a_follower_that_begins_at_the_end_names_the_entry_before_it(lone_console: LiveNode, cli: Any) -> None:
    paths = []

    def send_once_followed(path: str) -> bool:
        if "follow=true" in path:
            paths.append(path)
            lone_console.send(b"two", wait="delivered")
        return False

    [first] = lone_console.log(1, start=lone_console.send(b"one")["index"])
    with proxy_of_first_lines(lone_console, send_once_followed) as way:
        followed = cli("log", "--follow", "--tail", 0, "--limit", 1, "--format", "jsonl", *way).stdout
    assert json.loads(followed)["text"] == "two"
    assert f"after_hash={first['hash']}" in paths[0]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root writes into another user's folder")
def test_an_import_under_sudo_hands_over_what_an_interrupted_one_left(
        lone_console: LiveNode, cli: Any, tmp_path: Path) -> None:
    lone_console.send(b"one", wait="delivered")
    cli("log", "export", "log.jsonl", "--data", lone_console.data)
    bundle = shutil.copytree(lone_console.bundle, tmp_path / "bundle")
    cli("log", "import", "log.jsonl", "--bundle", bundle, "--data", "left")  # all of it stays root's
    service_user = 54321
    os.chown(bundle, service_user, service_user)
    cli("log", "import", "log.jsonl", "--bundle", bundle, "--data", "left")
    assert {path.stat().st_uid for path in [tmp_path / "left", *tmp_path.glob("left/*")]} == {service_user}


def test_a_write_protected_folder_that_root_owns_is_exported(lone_console: LiveNode, emberline: Path,
                                                             tmp_path: Path) -> None:
    lone_console.send(b"one", wait="delivered")
    lone_console.stop()
    script = 'mount --bind -o ro "$1" "$1" && exec "$0" log export log.jsonl --data "$1" --bundle "$2"'
    export = subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script, emberline, lone_console.data,
                             lone_console.bundle], cwd=tmp_path, capture_output=True, text=True)
    assert export.returncode == 0, export.stderr
    assert json.loads((tmp_path / "log.jsonl").read_text().splitlines()[-1])["text"] == "one"


@pytest.mark.parametrize("ruined, known", [("seal", 3), ("node.db", 0)])
def test_a_folder_that_was_mended_out_of_reach_exports_nothing_as_whole(
        mesh: LiveMesh, cli: Any, ruined: str, known: int) -> None:
    console = mesh.consoles[0]
    for text in (b"one", b"two", b"three"):
        console.send(text, wait="delivered")
    for node in mesh.nodes:
        node.stop()
    (console.data / ruined).write_bytes(b"ruined" * 1000)
    console.start()
    eventually(lambda: not console.status()["disk_failing"] and console.status()["alarms"])
    running = cli("log", "export", "live.jsonl", "--data", console.data, "--stale", "--json", code=4)
    console.stop()
    stopped = cli("log", "export", "part.jsonl", "--data", console.data, "--bundle", console.bundle, "--json", code=4)
    for part, entries in ((running, 0), (stopped, known)):
        assert (part["complete"], part["entries"], part["newest_index"]) == (False, entries, known)


def test_an_empty_log_is_whole_at_a_node_that_has_caught_up(lone_console: LiveNode, cli: Any) -> None:
    assert cli("log", "export", "log.jsonl", "--data", lone_console.data, "--json")["complete"]


def test_a_successor_is_not_taken_for_that_of_another_log_of_the_same_length(
        lone_console: LiveNode, cli: Any, tmp_path: Path) -> None:
    (tmp_path / "roster.csv").write_text("id,role\n1,console\n")
    mesh = lone_console.status()["mesh"]
    lone_console.stop()
    other_side = shutil.copytree(lone_console.data, lone_console.data.with_name("other-side"))
    for text in (b"open gate 7", b"close gate 7"):
        lone_console.start()
        lone_console.send(text, wait="delivered")
        lone_console.stop()
        lone_console.data, other_side = other_side, lone_console.data
    words = ["successor", "roster.csv", "--out", "next", "--abandon-mesh", mesh, "--bundle", lone_console.bundle]
    cli(*words, "--data", lone_console.data)
    assert "not an empty folder" in cli(*words, "--data", other_side, code=2).stderr
    cli(*words, "--data", lone_console.data)


def test_a_copy_that_the_mesh_gave_up_is_not_missed_once_the_node_has_caught_up(
        lone_console: LiveNode, cli: Any) -> None:
    lone_console.stop()
    shorter = shutil.copytree(lone_console.data, lone_console.data.with_name("shorter"))
    lone_console.start()
    for text in (b"one", b"two", b"three"):
        lone_console.send(text, wait="delivered")
    cli("log", "export", "longer.jsonl", "--data", lone_console.data)
    lone_console.stop()
    lone_console.data = shorter
    cli("log", "import", "longer.jsonl", "--bundle", lone_console.bundle, "--data", shorter)
    lone_console.start()
    lone_console.send(b"other", wait="delivered")
    eventually(lambda: lone_console.status()["caught_up"])
    assert lone_console.status()["newest_index"] == 1


def test_no_read_waits_for_an_expiry_that_its_node_cannot_judge(mesh: LiveMesh, cli: Any) -> None:
    relay = mesh.relays[-1]
    relay.log(mesh.consoles[0].send(b"close", expiry_s=86400)["index"])
    for node in mesh.nodes:
        node.kill()
    relay.start()
    assert cli("log", "--from", 1, "--limit", 1, "--data", relay.data, "--json")["expiry"] == "unknown"
