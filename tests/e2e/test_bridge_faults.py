"""`emberline bridge`, when the broker loses, repeats or holds back messages, and when its surroundings fail."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import paho.mqtt.client as mqtt
import pytest
from broker import Broker
from live_bridge import (ANSWERS, COMMANDS, arguments, await_answer, await_log, dated, end,
                         next_session, saved_index, send, start_bridge, whole_log)
from live_mesh import eventually, private_address
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

CURSOR, STATUS = "emberline/1/cursor", "emberline/1/status"
NODE_SILENCE_S, KEEP_ALIVE_S = 10, 15  # as the manual says


@pytest.fixture
def broker(tmp_path: Path) -> Iterator[Broker]:
    with contextlib.closing(Broker(tmp_path)) as made:
        made.start()
        yield made


def restart(broker: Broker, how: signal.Signals = signal.SIGTERM) -> None:
    """A stop saves the broker's state, and a kill takes it back to the last stop."""
    for client in broker.clients:
        client.close()
    broker.end(how)
    broker.start()


def order(key: str, **options: object) -> dict:
    return {"retry_key": key, "text": key, "expiry_s": "never", **options}


class Proxy(contextlib.AbstractContextManager):
    """Passes connections on. It holds each piece of an answer for `delay_s`, and adds `ending` to each that ends."""

    def __init__(self, target: tuple[str, int], delay_s: float = 0, ending: bytes = b"") -> None:
        self.target, self.delay_s, self.ending = target, delay_s, ending
        self.server = socket.create_server(private_address())
        self.address = "{}:{}".format(*self.server.getsockname())
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        with contextlib.suppress(OSError):
            while near := self.server.accept()[0]:
                threading.Thread(target=self.join, args=(near,), daemon=True).start()

    def join(self, near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(self.target) as far:
            threading.Thread(target=self.copy, args=(near, far, 0, b""), daemon=True).start()
            self.copy(far, near, self.delay_s, self.ending)

    @staticmethod
    def copy(source: socket.socket, sink: socket.socket, delay_s: float, ending: bytes) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(65536):
                time.sleep(delay_s)
                sink.sendall(piece)
            sink.sendall(ending)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def __exit__(self, *_: object) -> None:
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()


def test_a_null_subject_is_none(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    lone_console.send(b"close", targets=1, wait="delivered")
    client.publish(COMMANDS, order("open", targets=[1], if_quiet_since=0, subject=None))
    assert await_answer(client, "open")["subject"] is None
    assert lone_console.log(2)[1]["verdict"] == "overridden"


def test_a_refused_command_that_a_crashed_broker_brings_back_is_not_sent(lone_console, broker):
    end(start_bridge(lone_console, broker, "--commands"))
    broker.client().publish(COMMANDS, order("open", targets=[1], if_quiet_since=1))
    restart(broker)
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "open", error="past_log")
    send(lone_console, 1)
    restart(broker, signal.SIGKILL)
    await_answer(broker.client(), "open", state="unsent")
    assert whole_log(lone_console) == ["x"]


def test_what_a_crashed_broker_brings_back_keeps_its_age(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    client.publish(COMMANDS, order("open", expiry_s=4, **dated(client)))
    restart(broker)
    time.sleep(5)
    restart(broker, signal.SIGKILL)
    (lone_console.mesh.folder / "cursor.json").touch()
    start_bridge(lone_console, broker, "--commands")
    await_answer(broker.client(), "open", state="unsent")


def test_commands_are_dated_in_a_stream_that_never_pauses_for_a_round_trip(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    (lone_console.mesh.folder / "cursor.json").unlink()
    keys = map(str, itertools.count())
    client.publish(COMMANDS, order(next(keys), expiry_s=600))
    with Proxy((broker.host, broker.port), delay_s=0.5) as distant:
        lone_console.mesh.spawn(*arguments(lone_console, distant, "--commands"))
        eventually(lambda: client.publish(COMMANDS, order(next(keys), expiry_s=600, **dated(client)))
                   or lone_console.status()["delivered"])


def test_messages_that_expired_at_the_broker_hold_no_command_back(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    sender = mqtt.Client(protocol=mqtt.MQTTv5)
    sender.connect(broker.host, broker.port)
    sender.loop_start()
    brief = Properties(PacketTypes.PUBLISH)
    brief.MessageExpiryInterval = 1
    for _ in range(100):
        sender.publish(COMMANDS, "brief", qos=1, properties=brief).wait_for_publish()
    sender.disconnect()
    sender.loop_stop()
    client.publish(COMMANDS, order("open"))
    time.sleep(3)
    start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, order("close"))
    await_answer(client, "close", state="accepted")
    assert whole_log(lone_console) == ["open", "close"]


def test_messages_that_are_too_long_to_be_passed_on_hold_no_command_back(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    for _ in range(21):
        client.publish(COMMANDS, bytes(1100 << 10))
    client.publish(COMMANDS, order("close"))
    await_answer(client, "close", state="accepted")


def test_a_flood_is_followed_by_a_new_connection_before_anything_counts_as_fresh(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    for _ in range(600):
        client.publish(COMMANDS, b"noise")
    start_bridge(lone_console, broker, "--commands")
    eventually(lambda: client.texts(STATUS).count("online") == 2)
    assert client.texts(STATUS)[:3] == ["online", "offline", "offline"]
    assert len(client.texts(ANSWERS)) >= 600


def test_a_retained_command_is_refused(lone_console, broker):
    """A linked broker passes an old one on in just this way, each time that it reconnects."""
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, order("open"), retain=True)
    assert "retained" in await_answer(client, "open").get("message", "")
    assert whole_log(lone_console) == []


@pytest.mark.parametrize("ours_is_first", [False, True])
def test_two_meshes_never_share_a_topic(lone_console, broker, ours_is_first):
    client = broker.client()
    theirs = {"mesh": "0123456789abcdef", "index": 0}
    if ours_is_first:
        bridge = start_bridge(lone_console, broker, "--commands")
        client.publish(CURSOR, theirs, retain=True)
        # If the bridge's own cursor comes after this one, it is the other bridge that must end.
        eventually(lambda: bridge.poll() is not None or client.publish(CURSOR, theirs, retain=True))
    else:
        client.publish(CURSOR, theirs, retain=True)
        bridge = lone_console.mesh.spawn(*arguments(lone_console, broker, "--commands"))
    assert eventually(bridge.poll) == 2

    client.publish(COMMANDS, order("for them"))
    client.publish(CURSOR, b"", retain=True)
    start_bridge(lone_console, broker, "--commands")
    client.publish(COMMANDS, order("for us"))
    await_answer(client, "for us", state="accepted")
    assert whole_log(lone_console) == ["for us"]


def test_a_bridge_without_commands_leaves_them_waiting(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    client.publish(COMMANDS, order("close", expiry_s=600, **dated(client)))
    bridge = start_bridge(lone_console, broker)
    send(lone_console, 1)
    eventually(lambda: client.documents(CURSOR)[-1]["index"] == 1)
    end(bridge)
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "close", state="accepted")


def test_a_bridge_without_commands_leaves_room_for_them(lone_console, tmp_path):
    with contextlib.closing(Broker(tmp_path)) as broker:
        broker.start("allow_anonymous true\nmax_queued_messages 6")
        end(start_bridge(lone_console, broker, "--commands"))
        client = broker.client()
        bridge = start_bridge(lone_console, broker)
        for _ in range(7):
            index = send(lone_console, 1)
            eventually(lambda index=index: any(cursor["index"] == index for cursor in client.documents(CURSOR)))
        end(bridge)
        client.publish(COMMANDS, order("close"))
        start_bridge(lone_console, broker, "--commands")
        await_answer(client, "close", state="accepted")


def test_each_refusal_is_marked_at_once_so_that_an_outage_does_not_pass_for_a_crash(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    for key in "abc":
        client.publish(COMMANDS, order(key, if_quiet_since=99))
    before = json.loads((lone_console.mesh.folder / "cursor.json").read_text())["refusals"]
    bridge = start_bridge(lone_console, broker, "--commands")
    bridge.send_signal(signal.SIGSTOP)
    assert json.loads((lone_console.mesh.folder / "cursor.json").read_text())["refusals"] == before + 3
    eventually(lambda: client.documents(CURSOR)[-1]["mark"]["refusals"] == before + 3)
    end(bridge)
    client.publish(COMMANDS, order("close"))
    start_bridge(lone_console, broker, "--commands")
    await_answer(client, "close", state="accepted")


def test_every_change_that_the_bridge_missed_is_told_and_none_again_at_a_reconnection(lone_console, broker):
    client = broker.client()
    end(start_bridge(lone_console, broker, "--commands"))
    keys = {f"key-{number}" for number in range(150)}
    for key in keys:
        lone_console.send(b"x", retry_key=key, first_try="true", wait="queued")
    last = lone_console.send(b"x", wait="delivered")
    bridge = start_bridge(lone_console, broker, "--commands")
    eventually(lambda: keys <= {answer["retry_key"] for answer in client.documents(ANSWERS) if answer["index"]})
    eventually(lambda: client.documents(CURSOR)[-1]["mark"]["retell_from"] == last["ticket"])

    restart(broker)
    client = broker.client()
    next_session(bridge)
    client.publish(COMMANDS, order("next"))
    await_answer(client, "next", state="accepted")
    assert len(keys & {answer["retry_key"] for answer in client.documents(ANSWERS)}) < 100


def test_a_broker_whose_last_save_has_no_cursor_gets_every_entry_again(lone_console, broker):
    broker.client()
    restart(broker)
    start_bridge(lone_console, broker)
    send(lone_console, 5)
    eventually(lambda: saved_index(lone_console) == 5)
    restart(broker, signal.SIGKILL)
    await_log(broker.client(), send(lone_console, 1))


def test_an_answer_never_goes_back(lone_console, broker):
    """The changes to a command wait unread, while the bridge answers its retry."""
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--commands")
    bridge.send_signal(signal.SIGSTOP)
    os.waitpid(bridge.pid, os.WUNTRACED)
    client.publish(COMMANDS, order("close"))
    lone_console.send(b"close", retry_key="close", wait="delivered")
    client.publish(COMMANDS, order("last"))
    bridge.send_signal(signal.SIGCONT)
    await_answer(client, "last", state="accepted")
    states = [answer["state"] for answer in client.documents(ANSWERS) if answer["retry_key"] == "close"]
    assert set(states[states.index("accepted"):]) == {"accepted"}


def test_on_a_full_card_every_command_is_answered(lone_console, broker):
    client = broker.client()
    start_bridge(lone_console, broker, "--commands")
    send(lone_console, 1)
    time.sleep(3)  # so that no other write fails first, and warns the console
    lone_console.set_disk_full(True)
    client.publish(COMMANDS, order("first"))
    client.publish(COMMANDS, order("second"))
    eventually(lambda: "offline" in client.texts(STATUS) or any('"second"' in text for text in client.texts(ANSWERS)))
    assert "offline" not in client.texts(STATUS)
    await_answer(client, "second", error="disk_failing")


def test_a_status_that_a_crashed_broker_restored_is_corrected_while_the_node_is_down(lone_console, broker):
    end(start_bridge(lone_console, broker))
    client = broker.client()
    eventually(lambda: client.texts(STATUS)[-1:] == ["offline"])
    lone_console.kill()
    client.publish(STATUS, b"online", retain=True)
    lone_console.mesh.spawn(*arguments(lone_console, broker))
    eventually(lambda: client.texts(STATUS)[-2:] == ["online", "offline"])


def test_the_bridge_goes_on_when_nobody_reads_its_output(lone_console, broker):
    bridge = start_bridge(lone_console, broker, "--commands")
    bridge.stdout.close()
    bridge.stdout = None
    restart(broker)
    client = broker.client()
    for key in "first", "second":
        client.publish(COMMANDS, order(key))
        await_answer(client, key, state="accepted")


def test_the_bridge_waits_for_a_node_whose_answers_a_proxy_ends_cleanly(lone_console, broker, tmp_path):
    client = broker.client()
    (tmp_path / "token").write_text(lone_console.token)
    with Proxy(lone_console.address, ending=b"0\r\n\r\n") as proxy:
        next_session(lone_console.mesh.spawn("bridge", broker.address, "--commands", "--cursor", "cursor.json",
                                             "--url", f"http://{proxy.address}", "--token-file", "token", "--json"))
        await_log(client, send(lone_console, 1))
        await_answer(client, "", state="accepted")
        lone_console.kill()
        lone_console.start()
        proxy.target = lone_console.address
        client.publish(COMMANDS, order("close"))
        await_answer(client, "close", state="accepted")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write as another user")
def test_root_leaves_its_cursor_to_the_owner_of_the_folder(lone_console, broker):
    service_user = 54321
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # where that user can reach it
        os.chown(folder, service_user, service_user)
        bridge = lone_console.mesh.spawn("bridge", broker.address, "--commands", "--cursor", f"{folder}/cursor.json",
                                         "--data", lone_console.data, "--json")
        next_session(bridge)
        end(bridge)
        assert {file.stat().st_uid for file in Path(folder).iterdir()} == {service_user}


def test_a_cursor_that_has_not_moved_follows_a_node_that_starts_at_the_present(mesh, broker, cli):
    console, relay = mesh.consoles[0], mesh.relays[-1]
    console.send(b"one", targets=3, wait="delivered")
    relay.stop()
    shutil.rmtree(relay.data)
    for node in mesh.nodes[:-1]:  # so that the entry is history, and no longer live traffic
        node.stop()
        node.start()
    cli("log", "start-at-present", "--bundle", relay.bundle, "--data", relay.data, "--give-up-history", relay.id)
    relay.start()
    # As a bridge leaves it that starts before its node has caught up.
    (mesh.folder / "cursor.json").write_text(json.dumps({"mesh": relay.status()["mesh"], "index": 0}))
    client = broker.client()
    mesh.spawn(*arguments(relay, broker))
    eventually(lambda: relay.status()["first_index"] == 2)
    console.send(b"two", wait="queued")
    assert eventually(lambda: client.documents(f"emberline/{relay.id}/log"))[0]["index"] == 2


@pytest.mark.parametrize("place", ["POST", "open the gate"])
def test_a_pause_as_the_bridge_sends_a_command_counts_as_its_wait(lone_console, broker, monkeypatch, tmp_path, place):
    shim, pause_s = tmp_path / "shim.so", 4
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("pause_shim.cpp")], check=True)
    client = broker.client()
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("PAUSE_BEFORE", place)
        environment.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
        bridge = start_bridge(lone_console, broker, "--commands")
    eventually(lambda: "online" in client.texts(STATUS))
    client.publish(COMMANDS, order("key", text="open the gate", expiry_s=pause_s - 1, **dated(client)))
    eventually(lambda: "stopped" in Path(f"/proc/{bridge.pid}/status").read_text())
    time.sleep(pause_s)
    bridge.send_signal(signal.SIGCONT)
    fates = {"accepted", "unsent", "expired"}
    assert "accepted" not in eventually(lambda: fates & {answer.get("state") for answer in client.documents(ANSWERS)})
    assert whole_log(lone_console) == []


@pytest.mark.parametrize("words", [[], ["--commands"]])
def test_the_bridge_is_offline_for_as_long_as_its_node_is_frozen(lone_console, broker, words):
    client = broker.client()
    start_bridge(lone_console, broker, *words)
    eventually(lambda: client.texts(STATUS) == ["online"])
    lone_console.process.send_signal(signal.SIGSTOP)
    eventually(lambda: client.texts(STATUS) == ["online", "offline"])
    lone_console.process.send_signal(signal.SIGCONT)
    eventually(lambda: client.texts(STATUS) == ["online", "offline", "online"])
    await_log(client, send(lone_console, 1))


def test_the_bridge_gives_a_frozen_node_ten_ticks_and_the_broker_its_keep_alive(lone_console, tmp_path):
    """An idle bridge unsubscribes once in each tick of a second, so the broker's log counts them on any machine."""
    log = tmp_path / "broker.log"
    with contextlib.closing(Broker(tmp_path)) as broker:
        broker.start(f"allow_anonymous true\nlog_type all\nlog_dest file {log}")
        client = broker.client()
        start_bridge(lone_console, broker, "--commands")
        assert re.search(rf"/log \(p5, c1, k{KEEP_ALIVE_S}\)\.\n.*Will message.*\n.*{STATUS}", log.read_text())
        eventually(lambda: "Received UNSUBSCRIBE" in log.read_text())
        lone_console.process.send_signal(signal.SIGSTOP)
        os.waitpid(lone_console.process.pid, os.WUNTRACED)
        before = log.read_text().count("Received UNSUBSCRIBE")
        eventually(lambda: client.texts(STATUS) == ["online", "offline"])
        # One may have been on its way, and one tick may pass before the bridge asks the frozen node.
        assert log.read_text().count("Received UNSUBSCRIBE") - before <= NODE_SILENCE_S + 2


class SlowNode(Proxy):
    """It lets a command through only once `is_due` says so, given how many have come."""

    def __init__(self, target: tuple[str, int], is_due: Callable[[int], bool]) -> None:
        self.is_due, self.counter = is_due, itertools.count(1)
        super().__init__(target)

    def join(self, near: socket.socket) -> None:
        if near.recv(4, socket.MSG_PEEK) == b"POST":
            number = next(self.counter)
            eventually(lambda: self.is_due(number))
        super().join(near)


def test_a_queue_of_commands_to_a_slow_node_holds_up_nothing_else(lone_console, broker, tmp_path):
    """The node is too slow for a bridge that does nothing else between commands. Refusals show that soonest."""
    client, keys = broker.client(), [str(number) for number in range(60)]
    end(start_bridge(lone_console, broker, "--commands"))
    for key in keys:
        client.publish(COMMANDS, order(key, if_quiet_since=99))
    (tmp_path / "token").write_text(lone_console.token)
    with SlowNode(lone_console.address, lambda number: len(client.texts(ANSWERS)) >= number - 3) as proxy:
        lone_console.mesh.spawn("bridge", broker.address, "--commands", "--cursor", "cursor.json",
                                "--url", f"http://{proxy.address}", "--token-file", "token")
        assert eventually(lambda: client.texts(STATUS)[2:])[0] == "online"
    assert [answer["retry_key"] for answer in client.documents(ANSWERS)] == keys


class ImpatientNode(Proxy):
    """It hangs up on the first request of each kind in `dropped`, as a node does on one that comes 10 s late."""

    dropped: set[bytes] = set()

    def join(self, near: socket.socket) -> None:
        if (kind := near.recv(len(b"GET /v1/log"), socket.MSG_PEEK)) in self.dropped:
            self.dropped.discard(kind)
            near.close()
        else:
            super().join(near)


def test_a_request_that_the_node_hangs_up_on_is_made_again(lone_console, broker, tmp_path):
    client = broker.client()
    (tmp_path / "token").write_text(lone_console.token)
    with ImpatientNode(lone_console.address) as proxy:
        proxy.dropped = {b"GET /v1/log"}
        bridge = lone_console.mesh.spawn("bridge", broker.address, "--cursor", "cursor.json", "--json",
                                         "--url", f"http://{proxy.address}", "--token-file", "token")
        next_session(bridge)
        proxy.dropped.add(b"GET /v1/sta")
        eventually(lambda: not proxy.dropped)
        await_log(client, send(lone_console, 1))
        eventually(lambda: client.documents(CURSOR)[-1]["index"] == 1)
        assert client.texts(STATUS) == ["online"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_command_that_an_emptied_console_has_forgotten_gets_a_last_answer(stranded_console, broker, is_restarted):
    client = broker.client()
    bridge = start_bridge(stranded_console, broker, "--commands")
    client.publish(COMMANDS, order("close"))
    await_answer(client, "close", state="queued")
    if is_restarted:
        end(bridge)
    stranded_console.kill()
    shutil.rmtree(stranded_console.data)
    stranded_console.start()
    start_bridge(stranded_console, broker, "--commands") if is_restarted else next_session(bridge)
    eventually(lambda: client.texts(STATUS).count("online") == 2)
    last = client.documents(ANSWERS)[-1]
    assert (last["retry_key"], last["state"], last.get("error")) == ("close", "in_doubt", "unknown_ticket")

    stranded_console.kill()
    stranded_console.start()
    eventually(lambda: client.texts(STATUS).count("online") == 3)
    assert client.documents(ANSWERS).count(last) == 1


def test_a_broker_that_allows_a_user_one_connection_is_named_as_the_fault(lone_console, tmp_path, cli):
    with contextlib.closing(Broker(tmp_path)) as broker:
        host, port = private_address()
        broker.start(f"allow_anonymous true\nlistener {port} {host}\nuse_username_as_clientid true")
        broker.address = f"{host}:{port}"
        words = arguments(lone_console, broker, "--commands", "--user", "console1")
        assert "use_username_as_clientid" in cli(*words, code=2).stderr
        client = broker.client()
        start_bridge(lone_console, broker, "--user", "console1")
        send(lone_console, 1)
        await_log(client, 1)


def test_a_bridge_comes_online_though_its_queue_at_the_broker_is_full(lone_console, tmp_path):
    with contextlib.closing(Broker(tmp_path)) as broker:
        broker.start("allow_anonymous true\nmax_queued_messages 5")
        end(start_bridge(lone_console, broker, "--commands"))
        client = broker.client()
        eventually(lambda: client.texts(STATUS)[-1:] == ["offline"])
        keys = [str(number) for number in range(12)]
        for key in keys:
            client.publish(COMMANDS, order(key))
        start_bridge(lone_console, broker, "--commands")
        for key in keys:  # as the manual says of a message that gets no answer
            client.publish(COMMANDS, order(key))
            eventually(lambda key=key: lone_console.call("GET", "/v1/commands", retry_key=key).lines)
        assert whole_log(lone_console) == keys
