"""The examples' decisions, against a stand-in for the node's API, in scenes that a mesh gives only by chance."""

import argparse
import base64
import http.client
import importlib.util
import json
import socket
import threading

import pytest

STATUS = {"node": 4, "name": "Ridge 4", "mesh": "m", "mesh_time": 10, "stamp_s": 1, "first_index": 1, "delivered": 1,
          "newest_index": 1, "entries_missing": 0, "caught_up": True, "checks_proofs": True, "pause": None,
          "backlog": 0, "installed": 5, "inherited": 0, "cut_off": False, "radio": {"neighbours": 3, "slowdown": 1}}


@pytest.fixture
def load(repository):
    def load(path):
        spec = importlib.util.spec_from_file_location("example", repository / "examples" / path)
        module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
        return module

    return load


def entry(index, text, **fields):
    return {"index": index, "text": text, "payload_base64": base64.b64encode(text.encode()).decode(), "console": 1,
            "verdict": "applies", "authenticated": True, "age_s": 1, "expired": False, "stamp": 0, "targets": [4],
            "if_quiet_since": 0, "catch_up": False, "before_installation": False, "waited_s": 0, "long_wait_s": None,
            "lead": None, "expires_after_s": None, "cursor": f"{index}-{text.split()[0]}", **fields}


def hand_over(handoff, verb, log):
    """Gives the exit code, and what was sent. The console is node 4."""
    sent = []

    def call(data, path, body=None, **query):
        if body:
            sent.append(body.decode())
            log.append(entry(len(log) + 1, body.decode(), console=4))
        return [STATUS] if path == "/v1/status" else log

    handoff.call = call
    with pytest.raises((SystemExit, OSError)) as ending:
        handoff.hand_over(argparse.Namespace(data=None, thing="sector-3", verb=verb, timeout=1))
    return getattr(ending.value, "code", 4), sent


def test_a_take_or_release_overrides_whatever_its_console_still_has_on_the_way(load):
    handoff = load("handoff/handoff.py")
    assert hand_over(handoff, "take", [entry(1, "take", console=4)]) == (0, ["take"])
    assert hand_over(handoff, "release", []) == (0, ["release"])


@pytest.mark.parametrize("slowdown, waits", [(1, {"timeout_s": 60}), (20, {"timeout_s": 1200, "expiry_s": 600}),
                                             (1000, {"timeout_s": 3600, "expiry_s": 30_000})])
def test_a_hand_off_waits_as_much_longer_as_its_radio_is_slower(load, slowdown, waits):
    handoff, asked = load("handoff/handoff.py"), {}

    def call(data, path, body=None, **query):
        if body:
            asked.update(query)
            raise TimeoutError
        return [{**STATUS, "radio": {"slowdown": slowdown}}] if path == "/v1/status" else []

    handoff.call = call
    with pytest.raises(TimeoutError):
        handoff.hand_over(argparse.Namespace(data=None, thing="sector-3", verb="take", timeout=None))
    assert {name: asked[name] for name in ("timeout_s", "expiry_s") if name in asked} == waits


def test_a_take_that_is_not_proved_may_be_true_until_its_console_releases(load):
    handoff = load("handoff/handoff.py")
    log = [entry(1, "take", authenticated=False, verdict="unproven")]
    assert hand_over(handoff, "take", log) == (4, [])
    assert hand_over(handoff, "take", [*log, entry(2, "release")]) == (0, ["take"])


def test_an_answer_without_its_last_chunk_is_not_taken_for_the_whole(load, tmp_path):
    def answer_in_part(server):
        with server.accept()[0] as link:
            link.recv(65536)
            link.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as server:
        (tmp_path / "api.json").write_text(json.dumps({"url": "http://%s:%d" % server.getsockname(), "token": "t"}))
        threading.Thread(target=answer_in_part, args=[server]).start()
        with pytest.raises(http.client.IncompleteRead):
            load("handoff/handoff.py").call(tmp_path, "/v1/log")
