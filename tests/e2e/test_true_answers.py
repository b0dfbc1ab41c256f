"""A sender is told nothing false, and its command keeps its place, however busy or frozen the console is."""

import contextlib
import http.client
import json
import signal
import subprocess
import time
import urllib.parse

import pytest
from live_mesh import PATIENCE_S, LiveNode, eventually


def connect(node: LiveNode) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(*node.address, timeout=PATIENCE_S)
    connection.connect()
    return connection


def post(connection: http.client.HTTPConnection, node: LiveNode, text: str, **query: object) -> None:
    """Leaves the answer unread."""
    connection.request("POST", f"/v1/commands?{urllib.parse.urlencode(query)}", text,
                       {"Authorization": f"Bearer {node.token}"})


def superseded_at(console: LiveNode, *connections: http.client.HTTPConnection) -> list[list[int]]:
    """Of the commands that were posted on them, once the mesh has been switched on."""
    sent = [json.load(each.getresponse()) for each in connections]
    for relay in console.mesh.relays:
        relay.start()
    eventually(lambda: all(console.command(each)["index"] for each in sent))
    return [console.command(each)["superseded_at"] for each in sent]


@pytest.mark.parametrize("has_radio", [False, True])
def test_requests_that_reach_a_frozen_console_keep_their_time_and_their_order(make_mesh, has_radio: bool) -> None:
    mesh = make_mesh(consoles=1, relays=4)
    [console] = mesh.consoles
    mesh.medium.send_signal(signal.SIGCONT if has_radio else signal.SIGSTOP)
    console.start()
    if has_radio:
        console.await_radio()
    kept = connect(console)  # it is read before the connections that have yet to be accepted
    console.status()
    console.process.send_signal(signal.SIGSTOP)
    brief, routine = connect(console), connect(console)
    post(brief, console, "sound", targets=4, expiry_s=1, wait="queued")
    post(routine, console, "open", targets=3, expiry_s="never", wait="queued")
    time.sleep(0.1)
    post(kept, console, "close", targets=3, expiry_s="never", urgent="true", wait="queued")
    time.sleep(1)
    if has_radio:
        mesh.outlast(1.1)
    console.process.send_signal(signal.SIGCONT)
    assert json.load(brief.getresponse())["state"] == "expired"
    mesh.medium.send_signal(signal.SIGCONT)
    assert superseded_at(console, routine, kept) == [[3], []]


def test_a_request_that_comes_just_before_the_thaw_passes_no_older_one(stranded_console: LiveNode) -> None:
    console = stranded_console
    kept = connect(console)
    console.status()
    console.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    routine = connect(console)
    post(routine, console, "open", targets=3, expiry_s="never", wait="queued")
    time.sleep(1)
    post(kept, console, "close", targets=3, expiry_s="never", urgent="true", wait="queued")
    console.process.send_signal(signal.SIGCONT)
    assert superseded_at(console, routine, kept) == [[3], []]


def test_send_gives_its_retry_key_if_it_cannot_write_its_result(lone_console: LiveNode) -> None:
    with open("/dev/full", "w") as full:
        done = subprocess.run([lone_console.mesh.program, "send", "open", "--data", lone_console.data], stdout=full,
                              stderr=subprocess.PIPE, text=True)
    assert done.returncode == 4
    assert lone_console.call("GET", "/v1/commands").json["retry_key"] in done.stderr


def test_a_follower_that_misses_how_a_command_ended_is_cut_off(stranded_console: LiveNode) -> None:
    console, count = stranded_console, 4096 + 1000
    connection = connect(console)
    with console.open("GET", "/v1/commands", follow="true") as follower:
        for number in range(count):  # each has expired on its way here
            post(connection, console, "x" * 1000, expiry_s=1, waited_s=2, timeout_s=0 if number % 100 else PATIENCE_S)
            connection.getresponse().read()
        console.send(b"last", wait="queued")
        tickets = set()
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            while (command := json.loads(follower.readline()))["text"] != "last":
                tickets.add(command["ticket"])
            assert len(tickets) == count


def test_a_list_ends_whole_though_commands_are_forgotten_while_it_is_read(stranded_console: LiveNode) -> None:
    console, remembered = stranded_console, 4096
    connection = connect(console)

    def fill(text: str) -> None:
        for number in range(remembered):  # each has expired on its way here
            post(connection, console, text, expiry_s=1, waited_s=2, timeout_s=0 if number % 100 else PATIENCE_S)
            connection.getresponse().read()

    fill("x" * 1000)
    console.send(b"still open", wait="queued")
    with console.open("GET", "/v1/commands", limit=2 * remembered) as listing:
        fill("later")
        assert json.loads(listing.read().splitlines()[-1])["text"] == "still open"


def test_a_ticket_that_the_console_does_not_know_is_not_decided(lone_console: LiveNode) -> None:
    lone_console.send(b"open")
    asked = subprocess.run([lone_console.mesh.program, "status", "--command", "7", "--data", lone_console.data])
    assert asked.returncode == 4


def test_waiting_routine_commands_leave_room_for_an_urgent_one(stranded_console: LiveNode) -> None:
    console, places = stranded_console, 448
    connections = [connect(console) for _ in range(places)]
    for connection in connections:
        post(connection, console, "routine", expiry_s="never", timeout_s=PATIENCE_S)
    eventually(lambda: console.status()["queued"] == places)
    assert console.submit(b"routine", wait="queued").refusal == (429, "too_many_requests")
    console.send(b"close", urgent="true", wait="queued")
