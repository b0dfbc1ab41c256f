"""A request with no token spans the whole freeze of its console, whatever bytes come before or after it."""

import contextlib
import signal
import ssl
import threading
import time

import pytest
from live_mesh import SPEED, eventually
from test_tls import ask, connect


def say_goodbye(link):
    link.sock.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        link.sock.unwrap()


def begin_another_request(link):
    link.sock.sendall(b"GET /v1/status HTTP/1.1\r\n")


def give_in_a_stall(console, expiry_s, follow, options="", before=lambda link: None, text="open"):
    console.send(b"hello", wait="delivered")
    with connect(console) as link:
        ask(link, console, "GET", "/v1/status").read()
        console.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        before(link)
        target = f"/v1/commands?wait=queued&expiry_s={expiry_s}{options}"
        link.request("POST", target, text.encode(), {"Authorization": f"Bearer {console.token}"})
        time.sleep(2.2)
        follow(link)
        console.process.send_signal(signal.SIGCONT)

        def settled():
            commands = console.call("GET", "/v1/commands").lines
            return [one for one in commands if one["text"] == text and (one["index"] or one["state"] == "expired")]

        return eventually(settled)[0]


@pytest.mark.parametrize("follow", [say_goodbye, begin_another_request])
def test_a_command_that_expired_in_the_stall_is_not_sent(lone_console, follow):
    assert give_in_a_stall(lone_console, 2, follow)["state"] == "expired"


def logged_open(console):
    console.send(b"last", wait="delivered")
    return console.call("GET", "/v1/log", stale="true", **{"from": 2}).lines[0]


@pytest.mark.parametrize("follow", [say_goodbye, begin_another_request])
def test_a_command_that_came_late_in_the_stall_is_as_old_as_the_stall(lone_console, follow):
    began = time.monotonic()
    give_in_a_stall(lone_console, 3600, follow, before=lambda link: time.sleep(4))
    entry = logged_open(lone_console)
    assert (entry["text"], entry["expiry"]) == ("open", "live")
    assert 6.5 * SPEED <= entry["waited_s"] <= (time.monotonic() - began + 1) * SPEED
    assert entry["age_max_s"] >= 6.5 * SPEED


def test_a_token_that_came_late_in_the_stall_has_its_own_age(lone_console):
    lone_console.send(b"hello", wait="delivered")
    lone_console.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    given = time.monotonic()
    sender = lone_console.mesh.spawn("send", "open", "--to", 1, "--expiry", 3600, "--data", lone_console.data)
    time.sleep(2.5)
    lone_console.process.send_signal(signal.SIGCONT)
    assert sender.wait() == 0
    assert 1 * SPEED <= logged_open(lone_console)["waited_s"] <= (time.monotonic() - given + 1) * SPEED


def test_a_handshake_that_waited_through_a_stall_counts_towards_the_age(lone_console):
    lone_console.send(b"hello", wait="delivered")
    lone_console.process.send_signal(signal.SIGSTOP)
    threading.Timer(3, lone_console.process.send_signal, [signal.SIGCONT]).start()
    with connect(lone_console) as link:
        link.connect()
        time.sleep(0.5)  # so the console finds the connection empty
        link.request("POST", f"/v1/commands?expiry_s={2 * SPEED}", b"open",
                     {"Authorization": f"Bearer {lone_console.token}"})
        assert link.getresponse().status == 410


def test_a_connection_that_has_long_been_idle_makes_no_command_older(lone_console):
    lone_console.send(b"hello", wait="delivered")
    with connect(lone_console) as link:
        ask(link, lone_console, "GET", "/v1/status").read()
        time.sleep(6)
        ask(link, lone_console, "POST", "/v1/commands?targets=1&expiry_s=never", b"open").read()
    assert logged_open(lone_console)["waited_s"] < 3 * SPEED


def give_between_others(console, expiry_s, options="", text="open"):
    def ask_first(link):
        link.sock.sendall(f"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {console.token}\r\n\r\n".encode())

    return give_in_a_stall(console, expiry_s, say_goodbye, options, ask_first, text)


@pytest.mark.parametrize("text, options", [("open", ""), ("open", "&targets=1"), ("open", "&urgent=true"),
                                           ("close", "&targets=1")])
def test_a_command_between_others_that_expired_in_the_stall_is_not_sent(lone_console, text, options):
    assert give_between_others(lone_console, 2 * SPEED, options, text)["state"] == "expired"


def test_a_goodbye_puts_no_command_behind_a_later_urgent_one(lone_console):
    lone_console.send(b"hello", wait="delivered")
    headers = {"Authorization": f"Bearer {lone_console.token}"}
    target = "/v1/commands?targets=1&wait=queued&expiry_s=never"
    with connect(lone_console) as first, connect(lone_console) as second:
        for link in (first, second):
            ask(link, lone_console, "GET", "/v1/status").read()
        lone_console.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        first.request("POST", target, b"open", headers)
        time.sleep(1)
        second.request("POST", target + "&urgent=true", b"close", headers)
        time.sleep(2)
        say_goodbye(first)
        time.sleep(0.5)
        lone_console.process.send_signal(signal.SIGCONT)
        assert second.getresponse().status == 200
    lone_console.send(b"last", wait="delivered")
    assert lone_console.call("GET", "/v1/inbox", stale="true").lines[-2]["text"] == "close"
