"""Nothing old passes for fresh, whatever was frozen or restarted meanwhile."""

import http.client
import json
import re
import signal
import socket
import time
from pathlib import Path

import pytest
from live_mesh import PATIENCE_S, SPEED, LiveMesh, LiveNode, eventually, private_address

SLEEP_MESH_S = 15


def age_s(node: LiveNode, index: int) -> float:
    """Waits until the node knows it."""
    return float(eventually(lambda: node.log(1, start=index)[0]["age_s"]))


def is_live(node: LiveNode, index: int) -> bool:
    """Of a command that has not expired."""
    expiry = node.log(1, start=index)[0]["expiry"]
    assert expiry != "expired"
    return bool(expiry == "live")


@pytest.mark.parametrize("thaws_after_s", [0, 2])  # while the new medium gathers its nodes, and once it has begun
def test_a_node_that_outlives_the_field_in_a_freeze_counts_its_sleep(mesh: LiveMesh, thaws_after_s: int) -> None:
    sleeper, witness = mesh.relays[-1], mesh.consoles[0]
    index = mesh.send_until_live_at(sleeper)["index"]
    sleeper.process.send_signal(signal.SIGSTOP)
    eventually(lambda: age_s(witness, index) > SLEEP_MESH_S + SPEED)
    for node in set(mesh.nodes) - {sleeper}:
        node.kill()
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium()
    time.sleep(thaws_after_s)
    sleeper.process.send_signal(signal.SIGCONT)
    assert age_s(sleeper, index) > SLEEP_MESH_S


def test_an_old_units_command_stays_marked_while_the_radio_does_not_answer(mesh: LiveMesh) -> None:
    gate = mesh.relays[-1]
    index = mesh.send_until_live_at(gate)["index"]
    gate.kill()
    gate.data = gate.data.with_name("replacement")
    eventually(lambda: age_s(mesh.consoles[0], index) > 10)
    gate.start()
    assert gate.log(1, start=index)[0]["before_installation"]
    mesh.medium.kill()
    eventually(lambda: gate.status()["cut_off"])
    assert gate.log(1, start=index)[0]["before_installation"]


def test_a_live_command_does_not_read_expired_while_the_medium_is_away(mesh: LiveMesh) -> None:
    gate = mesh.relays[-1]
    mesh.send_until_live_at(gate)
    over = mesh.consoles[0].send(b"open", targets=gate.id, expiry_s=20)["index"]
    live = mesh.consoles[0].send(b"close", targets=gate.id, expiry_s=86400)["index"]
    gate.log(1, start=live)
    eventually(lambda: gate.log(1, start=over)[0]["expiry"] == "expired")
    mesh.medium.kill()
    mesh.medium.wait()
    eventually(lambda: gate.status()["cut_off"])
    assert gate.call("GET", "/v1/log", limit=1, **{"from": over}).json["expiry"] == "expired"
    assert gate.call("GET", "/v1/log", limit=1, **{"from": live}).json["expiry"] == "unknown"
    mesh.start_medium()
    eventually(lambda: is_live(gate, live))


def test_a_node_that_has_caught_up_after_a_power_cut_refuses_no_read(mesh: LiveMesh) -> None:
    console = mesh.consoles[0]
    index = console.send(b"close", expiry_s=86400, wait="delivered")["index"]
    for process in [*(node.process for node in mesh.nodes), mesh.medium]:
        process.kill()
        process.wait()
    mesh.start_medium(speed=1)  # so that a wait of the node's would outlast a request's patience
    for node in mesh.nodes:
        node.start()
    eventually(lambda: console.status()["caught_up"])
    answer = console.call("GET", "/v1/log", limit=1, **{"from": index})
    assert answer.status == 200 and answer.json["expired"] and answer.json["expiry"] == "unknown"


def test_a_follower_is_not_told_that_a_command_has_expired_while_its_node_lacks_the_time(mesh: LiveMesh) -> None:
    gate = mesh.relays[-1]
    mesh.send_until_live_at(gate)
    index = mesh.consoles[0].send(b"close", targets=gate.id, expiry_s=86400)["index"]
    gate.log(1, start=index)
    gate.kill()
    others = [node.process for node in mesh.nodes if node is not gate]
    for process in others:
        process.send_signal(signal.SIGSTOP)
    try:
        gate.start()
        with gate.open("GET", "/v1/log", follow="true", **{"from": index}) as follower:
            assert json.loads(follower.readline())["expiry"] == "unknown"
        assert gate.call("GET", "/v1/log", limit=index, **{"from": 1}).lines[-1]["expiry"] == "unknown"
    finally:
        for process in others:
            process.send_signal(signal.SIGCONT)
    eventually(lambda: gate.status()["caught_up"])
    assert is_live(gate, index)


@pytest.mark.parametrize("follows", [True, False])
def test_an_expiry_that_cannot_be_judged_does_not_keep_a_later_command_from_its_reader(
        mesh: LiveMesh, follows: bool) -> None:
    console, gate = mesh.consoles[0], mesh.relays[-1]
    mesh.send_until_live_at(gate)
    gate.kill()
    first = console.send(b"survey", expiry_s=86400)["index"]
    console.log(1, start=console.send(b"close", targets=gate.id)["index"])
    for node in mesh.nodes:
        node.kill()
    console.start()
    gate.start()  # two of seven voters, so nobody gets the time
    if follows:
        entries = gate.log(2, start=first)
    else:
        eventually(lambda: gate.status()["delivered"] > first)
        mesh.medium.send_signal(signal.SIGSTOP)  # so that no time can pass
        entries = gate.call("GET", "/v1/log", limit=2, **{"from": first}).lines
        mesh.medium.send_signal(signal.SIGCONT)
    assert [(entry.get("text"), entry.get("expired")) for entry in entries] == [("survey", True), ("close", False)]


def test_a_doubted_expiry_keeps_no_later_command_back_if_both_were_delivered_before_a_restart(mesh: LiveMesh) -> None:
    console, gate = mesh.consoles[0], mesh.relays[-1]
    mesh.send_until_live_at(gate)
    first = console.send(b"survey", expiry_s=86400)["index"]
    gate.log(1, start=console.send(b"close", targets=gate.id)["index"])
    for node in mesh.nodes:
        node.kill()
    gate.start()
    entries = gate.log(2, start=first)
    assert [(entry["text"], entry["expired"]) for entry in entries] == [("survey", True), ("close", False)]


def test_a_reader_that_is_there_when_its_node_thaws_is_not_told_that_a_live_command_has_expired(mesh: LiveMesh) -> None:
    console, gate = mesh.consoles[0], mesh.relays[-1]
    mesh.send_until_live_at(gate)
    index = console.send(b"close", expiry_s=86400)["index"]
    gate.log(1, start=console.send(b"later")["index"])
    for _ in range(10):  # the read races with the node's first word from the medium
        with socket.create_connection(gate.address, timeout=PATIENCE_S) as link:
            gate.process.send_signal(signal.SIGSTOP)
            frozen_s = age_s(console, index)
            eventually(lambda: age_s(console, index) > frozen_s + 2 * SLEEP_MESH_S)
            link.sendall(f"GET /v1/log?from={index}&limit=1&follow HTTP/1.0\r\n"
                         f"Authorization: Bearer {gate.token}\r\n\r\n".encode())
            gate.process.send_signal(signal.SIGCONT)
            answer = http.client.HTTPResponse(link)
            answer.begin()
            assert json.loads(answer.readline())["expiry"] != "expired"
        eventually(lambda: is_live(gate, index))


def test_a_unit_that_was_switched_on_early_expires_no_command(emberline: Path, tmp_path: Path) -> None:
    mesh = LiveMesh(emberline, tmp_path, consoles=2, relays=8)
    console, gate, early = mesh.consoles[0], mesh.relays[0], mesh.relays[-1]
    try:
        with (tmp_path / "scenario.toml").open("a") as scenario:
            scenario.write(f'[[fault]]\nat_s = -10\nfor_s = 200\nkind = "partition"\nnodes = [{early.id}]\n')
        mesh.start_medium()
        early.start()
        eventually(lambda: early.status()["pause"]["for_s"] > 65)
        eventually(lambda: early.status()["pause"]["for_s"] > 130)
        for node in mesh.nodes[:-1]:
            node.start()
        mesh.send_until_live_at(gate)
        index = console.send(b"close", targets=gate.id, expiry_s=120, wait="delivered")["index"]
        eventually(lambda: is_live(gate, index) and early.status()["delivered"] >= index)
        [entry], status = gate.log(1, start=index), gate.status()
        assert (status["mesh_time"] - entry["stamp"]) * status["stamp_s"] > 120
        assert entry["expiry"] == "live"
    finally:
        mesh.close()


def test_the_time_of_day_is_true_on_a_slowed_radio(emberline: Path, tmp_path: Path) -> None:
    mesh = LiveMesh(emberline, tmp_path, consoles=1, relays=0, slowdown=4)
    [console] = mesh.nodes
    _, port = private_address()
    console.radio = ["--radio", f"udp:127.255.255.255:{port}", "--interface", "lo"]
    try:
        mesh.start()
        console.send(b"first", wait="delivered")
        stamp_s = console.status()["stamp_s"]
        console.stop()
    finally:
        mesh.close()
    saved = b"".join(file.read_bytes() for file in (console.data / "logbook").iterdir())
    assert [float(found) for found in set(re.findall(rb'"stamp_s":([0-9.]+)', saved))] == [pytest.approx(stamp_s)]
