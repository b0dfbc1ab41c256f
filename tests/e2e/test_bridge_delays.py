"""`emberline bridge`, when the way to its broker or its console is slow, or stalls."""

import contextlib
import socket
import threading
import time

import pytest
from fake_modems import TcpModem
from live_bridge import (ANSWERS, COMMANDS, arguments, await_answer, await_log, dated, end, next_session, send,
                         start_bridge)
from live_mesh import LiveMesh, eventually
from test_bridge_faults import CURSOR, Proxy, SlowNode, broker, order  # noqa: F401
from test_real_radios import channel, use_kiss  # noqa: F401


class Valve(Proxy):
    """It lets each piece of the bridge's publishing connection through to the broker once `passes` says so."""

    def passes(self, piece: bytes) -> bool:
        return True

    def copy(self, source: socket.socket, sink: socket.socket, *_: object) -> None:
        with contextlib.suppress(OSError):
            sink.sendall(greeting := source.recv(65536))
            while (piece := source.recv(65536)) and (b"/log" not in greeting or self.passes(piece)):
                sink.sendall(piece)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def in_real_time(mesh):
    """Starts only its console. A bridge tells waits by the machine's clock."""
    end(mesh.medium)
    mesh.start_medium(speed=1)
    mesh.consoles[0].start()
    return mesh.consoles[0]


def test_conditions_past_the_log_do_not_add_up_their_waits(make_mesh, broker):  # noqa: F811
    client = broker.client()
    console = in_real_time(make_mesh(consoles=1, relays=0))
    eventually(lambda: console.status()["caught_up"])
    start_bridge(console, broker, "--commands")
    for number in range(20):
        client.publish(COMMANDS, order(str(number), targets=[1], if_quiet_since=500))
    client.publish(COMMANDS, order("close", targets=[1], urgent=True, expiry_s=90, **dated(client)))
    assert await_answer(client, "close")["state"] in ("queued", "pending", "accepted")
    assert await_answer(client, "19").get("error") == "past_log"


def test_on_a_slow_radio_the_bridge_awaits_no_condition(emberline, tmp_path, broker, channel):  # noqa: F811
    client = broker.client()
    with contextlib.closing(LiveMesh(emberline, tmp_path, 1, 0, slowdown=64)) as mesh:
        [console] = mesh.consoles
        use_kiss([console], [channel.add(TcpModem(channel))])
        console.start()
        start_bridge(console, broker, "--commands")
        client.publish(COMMANDS, order("held", targets=[1], if_quiet_since=500))
        assert await_answer(client, "held").get("error") == "past_log"


def test_a_stall_on_the_way_to_the_console_counts_as_a_wait(lone_console, broker, tmp_path):  # noqa: F811
    client = broker.client()
    (tmp_path / "token").write_text(lone_console.token)
    with SlowNode(lone_console.address, lambda _: not time.sleep(6)) as proxy:
        next_session(lone_console.mesh.spawn("bridge", broker.address, "--commands", "--cursor", "cursor.json",
                                             "--url", f"http://{proxy.address}", "--token-file", "token", "--json"))
        client.publish(COMMANDS, order("open", targets=[1], expiry_s=5, **dated(client)))
        assert await_answer(client, "open")["state"] in ("expired", "unsent", "in_doubt")


class AlwaysSlow(Proxy):
    def join(self, near: socket.socket) -> None:
        time.sleep(3)
        super().join(near)


def test_a_delay_that_every_request_has_counts_as_a_wait(lone_console, broker, tmp_path):  # noqa: F811
    client = broker.client()
    (tmp_path / "token").write_text(lone_console.token)
    with AlwaysSlow(lone_console.address) as proxy:
        next_session(lone_console.mesh.spawn("bridge", broker.address, "--commands", "--cursor", "cursor.json",
                                             "--url", f"http://{proxy.address}", "--token-file", "token", "--json"))
        client.publish(COMMANDS, order("open", targets=[1], expiry_s=2.9, **dated(client)))
        assert await_answer(client, "open")["state"] in ("expired", "unsent", "in_doubt")


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_refusal_outlasts_the_connection_that_was_to_carry_it(lone_console, broker, is_killed):  # noqa: F811
    client, cut = broker.client(), threading.Event()
    with Valve((broker.host, broker.port)) as valve:
        bridge = start_bridge(lone_console, valve, "--commands")
        valve.passes = lambda piece: cut.is_set() or b"answers" not in piece or not cut.wait()
        client.publish(COMMANDS, order("close", if_quiet_since=99))
        client.publish(COMMANDS, order("next"))
        lone_console.log(1)  # so the first has been acknowledged
        if is_killed:
            end(bridge)
            start_bridge(lone_console, broker, "--commands")
        cut.set()
        assert await_answer(client, "close")["error"]


def test_an_event_and_urgent_answers_pass_a_backlog(lone_console, broker):  # noqa: F811
    broker.end()
    broker.start("allow_anonymous true\nmax_queued_messages 10000")
    client, flows = broker.client(), threading.Event()
    with Valve((broker.host, broker.port)) as valve:
        start_bridge(lone_console, valve, "--commands")
        valve.passes = lambda _: flows.wait(2) or True  # some ten messages a second
        last = send(lone_console, 600)
        lone_console.call("POST", "/v1/events", b"FIRE")
        client.publish(COMMANDS, order("close", urgent=True))
        await_answer(client, "close", state="accepted")
        eventually(lambda: client.texts("emberline/1/events"))
        assert all(answer["index"] != last for answer in client.documents(ANSWERS))
        flows.set()
        eventually(lambda: any(answer["index"] == last for answer in client.documents(ANSWERS)))


@pytest.mark.parametrize("damage", [b"", bytes(90), b'{"mesh":"01', b"\x9c noise"])
def test_a_damaged_cursor_counts_as_lost(lone_console, broker, tmp_path, damage):  # noqa: F811
    (tmp_path / "cursor.json").write_bytes(damage)
    if b"noise" in damage:
        (tmp_path / "cursor.json.open").touch()
    client = broker.client()
    lone_console.mesh.spawn(*arguments(lone_console, broker))
    await_log(client, send(lone_console, 2))


def test_another_kind_of_file_is_not_taken_for_a_damaged_cursor(lone_console, broker, cli, tmp_path):  # noqa: F811
    (tmp_path / "cursor.json").write_text("id,name")
    assert "is not a bridge's cursor" in cli(*arguments(lone_console, broker), code=2).stderr


def test_an_undated_urgent_close_supersedes_what_was_given_while_the_bridge_idled(make_mesh, broker):  # noqa: F811
    client, mesh = broker.client(), make_mesh(consoles=1, relays=4)
    console = in_real_time(mesh)
    console.send("first", wait="queued", expiry_s="never")
    bridge = start_bridge(console, broker, "--commands")
    time.sleep(6)  # so the last change of its cursor is clearly older than the "open"
    older = console.send("open", targets=2, wait="queued", expiry_s="never")
    given_ms = time.clock_gettime(time.CLOCK_BOOTTIME) * 1000
    eventually(lambda: client.documents(CURSOR)[-1]["mark"]["sent_ms"] > given_ms)
    end(bridge)
    client.publish(COMMANDS, {"retry_key": "close", "text": "close", "targets": [2], "urgent": True})
    start_bridge(console, broker, "--commands")
    await_answer(client, "close")
    for relay in mesh.relays:
        relay.start()
    eventually(lambda: console.command(older)["index"])
    await_answer(client, "close", state="accepted", superseded_at=[])
    assert console.command(older)["superseded_at"] == [2]


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_an_undated_open_from_the_brokers_queue_follows_no_urgent_close(make_mesh, broker, is_rebooted):  # noqa: F811
    lone_console = in_real_time(make_mesh(consoles=1, relays=0))
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    eventually(lambda: client.texts("emberline/1/status")[-1:] == ["offline"])
    if is_rebooted:
        cursor = client.documents(CURSOR)[-1]
        client.publish(CURSOR, {**cursor, "mark": {**cursor["mark"], "boot": "another"}}, retain=True)
    client.publish(COMMANDS, order("open", targets=[1]))
    lone_console.send("close", targets=1, urgent="true", wait="delivered")
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "open", superseded_at=[1])
    assert [line.get("text") for line in lone_console.call("GET", "/v1/inbox").lines] == ["close", None]


def test_after_a_damaged_cursor_nothing_vouches_for_the_brokers_queue(lone_console, broker, tmp_path):  # noqa: F811
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    client.publish(COMMANDS, order("open", targets=[1]))
    (tmp_path / "cursor.json").write_bytes(b"")
    start_bridge(lone_console, broker, "--commands")
    assert await_answer(client, "open")["state"] in ("unsent", "in_doubt")


def test_a_refusal_that_the_broker_will_not_take_is_given_up(lone_console, broker):  # noqa: F811
    broker.end()
    broker.start("allow_anonymous true\nmessage_size_limit 8192")
    client, bridge = broker.client(), start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, {"retry_key": "k" * 8130, "text": "x"})
    eventually(lambda: client.texts("emberline/1/status")[1:][-1:] == ["online"])
    assert bridge.poll() is None
