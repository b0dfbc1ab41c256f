"""The Python client, as pip installs it from the checkout."""

import importlib.util
import json
import shutil
import socket
import subprocess
import sys
import threading
import types

import pytest
from live_mesh import eventually


@pytest.fixture(scope="module")
def client(repository, tmp_path_factory):
    folder = tmp_path_factory.mktemp("client")
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target",
                    folder / "site", shutil.copytree(repository / "python", folder / "python")], check=True)
    assert (folder / "site/emberline/py.typed").exists()
    spec = importlib.util.spec_from_file_location("emberline", folder / "site/emberline/__init__.py")
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def test_the_client_sends_follows_across_a_restart_and_reports(client, named_mesh):
    unit = named_mesh.relays[0]
    console, gate = client.Node(named_mesh.consoles[0].data), client.Node(unit.data)
    inbox = gate.inbox(follow=True)
    console.send("to all")
    first = console.send(b"\xfe\n\x00", to="Gate 3", expiry_s=3600)
    assert next(inbox).payload == b"\xfe\n\x00"
    unit.kill()
    with pytest.raises(client.NoAnswer):
        gate.status()
    closing = {"payload": "férmé", "to": unit.id, "retry_key": "a"}
    second = console.send(**closing)
    threading.Timer(2, unit.start).start()
    entry = next(inbox)
    assert (entry.index, entry.payload.decode(), entry.verdict) == (second.index, "férmé", "applies")
    eventually(lambda: gate.status()["caught_up"])
    gate.done(entry, state="closed")
    assert console.send(**closing, wait="confirmed").confirmed
    [earlier, _] = gate.inbox()
    assert earlier.index == first.index and [one.index for one in gate.log(earlier.cursor)] == [second.index]
    with pytest.raises(client.Refused) as refusal:
        console.send("open", to=unit.id, if_quiet_since=earlier.cursor)
    assert refusal.value.error == "overridden"
    with pytest.raises(client.Refused, match="mesh"):
        next(gate.log(entry.cursor.replace(gate.status()["mesh"], 16 * "1"), follow=True))


@pytest.mark.parametrize("answer", [
    b"", b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n",
    b"HTTP/1.0 200 OK\r\n\r\n{", b"HTTP/1.0 502 Bad Gateway\r\n\r\n<html>", b"HTTP/1.0 504 Timeout\r\n\r\n{}",
    b'HTTP/1.0 504 Timeout\r\n\r\n{"error": "Gateway Timeout", "message": ""}', b"HTTP/1.0 502 Bad\r\n\r\n\xe9"])
def test_an_answer_that_is_cut_off_or_a_proxys_is_no_answer(client, tmp_path, answer):
    def answer_twice(server):
        for _ in range(2):
            with server.accept()[0] as link:
                link.recv(65536)
                link.sendall(answer)

    with socket.create_server(("127.0.0.1", 0)) as server:
        (tmp_path / "api.json").write_text(json.dumps({"url": "http://%s:%d" % server.getsockname(), "token": "t"}))
        threading.Thread(target=answer_twice, args=[server], daemon=True).start()
        with pytest.raises(client.NoAnswer):
            list(client.Node(tmp_path).log())
        with pytest.raises(client.NoAnswer) as failure:
            client.Node(tmp_path).send("close")
        assert failure.value.retry_key


@pytest.fixture
def clocks(client, monkeypatch):
    """The client's clocks. All run with the machine's, but only one that counts sleep gains `slept_s`."""
    real = client.time
    fake = types.SimpleNamespace(
        slept_s=0, sleep=real.sleep, monotonic_ns=real.monotonic_ns, CLOCK_BOOTTIME=7, CLOCK_MONOTONIC_RAW=4,
        clock_gettime_ns=lambda _: real.clock_gettime_ns(real.CLOCK_BOOTTIME) + (86400 + fake.slept_s) * 10**9)
    monkeypatch.setattr(client, "time", fake)
    return fake


@pytest.mark.parametrize("platform, slept_s", [("linux", 3600), ("darwin", 3600), ("win32", 3600), ("linux", -3600)])
def test_a_retry_after_a_sleep_or_by_a_clock_that_went_back_is_not_sent(client, clocks, lone_console, tmp_path,
                                                                        monkeypatch, platform, slept_s):
    away, console = client.Node(tmp_path / "nowhere"), client.Node(lone_console.data)
    monkeypatch.setattr(client, "sys", types.SimpleNamespace(platform=platform))
    with pytest.raises(client.NoAnswer) as failure:
        away.send("open", to=1)
    clocks.slept_s = slept_s
    with pytest.raises(client.Refused) as retry:
        console.send("open", to=1, retry_key=failure.value.retry_key)
    assert retry.value.error in ("unsent", "in_doubt")
    assert console.send("close", to=1).index == 1


def test_a_follower_that_was_busy_gets_no_expired_entry_as_live(client, lone_console):
    lone_console.mesh.send_until_live_at(lone_console)
    first = lone_console.send("close", targets=1, wait="delivered")
    inbox = client.Node(lone_console.data).inbox(follow=True)
    assert next(entry for entry in inbox if entry.index == first["index"])
    stale = lone_console.send("open", targets=1, expiry_s=20, wait="delivered")
    eventually(lambda: lone_console.log(stale["index"])[-1]["expiry"] == "expired")
    assert next(inbox).expiry == "expired"


def test_the_client_sends_no_token_to_another_machine_in_the_clear(client, monkeypatch):
    monkeypatch.setattr(socket, "create_connection", lambda *_: pytest.fail("it connects"))
    with pytest.raises(ValueError, match="https"):
        client.Node(url="http://unit.invalid:7600", token="t").status()


@pytest.mark.parametrize("third_console", [False, True])
def test_the_clients_retry_does_not_follow_that_of_a_later_urgent_command_from_send(client, make_mesh, emberline,
                                                                                    third_console):
    mesh = make_mesh(consoles=3, relays=4)
    lost, second, third = reversed(mesh.consoles)
    lost.start()
    opening = {"payload": "open", "to": "4,5", "expiry_s": "never"}
    key = client.Node(lost.data).send(**opening, wait="queued").document["retry_key"]

    def close(console, *options):
        words = [emberline, "send", "close", "--to", "4", "--urgent", "--expiry", "never", "--json"]
        return json.loads(subprocess.check_output([*words, "--data", console.data, *options]))

    urgent_key = close(lost, "--wait", "queued")["retry_key"]
    lost.kill()
    for node in mesh.nodes:
        if node is not lost:
            node.start()
    eventually(lambda: second.status()["source"] and third.status()["source"])
    close(second, "--retry-key", urgent_key)
    with pytest.raises(client.Refused) as retry:
        client.Node((third if third_console else second).data).send(**opening, retry_key=key)
    assert (retry.value.error, retry.value.document["superseded_at"]) == ("overtaken", [4])
    log = second.log(second.send("end", wait="delivered")["index"])
    assert [entry["targets"] for entry in log if entry["text"] == "open"] == [[5]]
