"""Retries and waiting requests, when a console loses its disk, is copied, or is very busy."""

import copy
import shutil
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

from live_mesh import eventually

HISTORY = 4096


def test_an_empty_retry_key_is_refused(stranded_console):
    assert stranded_console.submit(b"open", retry_key="", wait="queued").refusal == (400, "invalid")
    assert stranded_console.call("GET", "/v1/commands").lines == []
    assert stranded_console.call("GET", "/v1/commands", retry_key="").refusal == (400, "invalid")


def test_a_retry_at_a_wiped_console_is_neither_denied_nor_doubled(mesh, cli):
    console, *others = mesh.nodes
    console.send(b"open gate 7", retry_key="a")
    console.send(b"open gate 8", retry_key="b")
    for node in mesh.nodes:
        node.kill()
    shutil.rmtree(console.data)
    console.start()
    alone = console.submit(b"open gate 7", retry_key="a", expiry_s=0.5)
    assert alone.refusal == (409, "in_doubt")
    assert console.submit(b"new", retry_key="c", first_try="true", expiry_s=0.5).refusal == (410, "expired")

    for node in others:
        node.start()
    assert cli("send", "open gate 8", "--retry-key", "b", "--expiry", "never", "--timeout", 180, "--data", console.data,
               "--json")["index"] == 2
    eventually(lambda: console.command(alone.json)["state"] != "in_doubt")  # a refill may bring entry 2 first
    assert console.command(alone.json)["index"] == 1
    log = others[-1].log(console.send(b"last")["index"])
    assert [entry["text"] for entry in log if entry["verdict"] != "repeat"] == ["open gate 7", "open gate 8", "last"]


def test_a_copy_of_a_sleeping_console_neither_doubles_nor_denies_its_commands(stranded_console):
    console, mesh = stranded_console, stranded_console.mesh
    lasting = console.send(b"open gate 7", wait="queued")
    expiring = console.send(b"open gate 8", expiry_s=3600, wait="queued")
    console.process.send_signal(signal.SIGSTOP)
    spare = copy.copy(console)
    spare.data = mesh.folder / "spare"
    shutil.copytree(console.data, spare.data)
    for node in [spare, *mesh.relays]:
        node.start()
    assert spare.call("GET", f"/v1/commands/{expiring['ticket']}", wait="accepted").refusal == (409, "unsent")
    assert mesh.relays[0].texts(1) == ["open gate 7"]
    spare.kill()

    console.process.send_signal(signal.SIGCONT)
    eventually(lambda: all(console.command(each)["state"] == "accepted" for each in (lasting, expiring)))
    log = mesh.relays[0].log(console.send(b"last")["index"])
    assert [entry["text"] for entry in log if entry["verdict"] != "repeat"] == ["open gate 7", "open gate 8", "last"]


def test_a_waiting_request_keeps_its_command_however_many_others_settle(lone_console):
    options = {"targets": lone_console.id, "retry_key": "gate", "wait": "confirmed"}
    with ThreadPoolExecutor(9) as pool:
        waiting = pool.submit(lone_console.submit, b"open", **options)
        lone_console.log(1)
        others = [lone_console.submit(b"drone", expiry_s=1e-6).json]  # alone, so that it is the first to settle
        others += pool.map(lambda _: lone_console.submit(b"drone", expiry_s=1e-6).json, range(HISTORY + 99))
        eventually(lambda: lone_console.status()["pending"] == 0)
        lone_console.send(b"one more")
        assert lone_console.call("GET", f"/v1/commands/{others[0]['ticket']}").refusal == (404, "unknown_ticket")
        lone_console.call("POST", "/v1/log/1/done")
        assert waiting.result().status == 200
    assert lone_console.send(b"open", **options)["index"] == 1


def test_a_key_that_was_used_for_another_topic_is_refused_at_every_console(mesh):
    key = uuid.uuid4()
    first = mesh.consoles[0].send("close", targets=3, topic="valve", retry_key=key, wait="delivered")
    for console in mesh.consoles:
        console.log(first["index"])
        assert console.submit("close", targets=3, topic="gate", retry_key=key).refusal == (409, "key_reused")
        assert console.send("close", targets=3, topic="valve", retry_key=key)["index"] == first["index"]
