"""A node that has slept through a change of medium is told how long it was away, or does not go on."""

import signal
import time

from live_mesh import PATIENCE_S, SPEED, LiveMesh, LiveNode, eventually

FROZEN_S = 10


def test_a_node_calls_no_live_command_expired(mesh: LiveMesh) -> None:
    gate, expiry_s = mesh.relays[-1], FROZEN_S * (SPEED - 1)
    mesh.send_until_live_at(gate)
    index = mesh.consoles[0].send(b"open", targets=gate.id, expiry_s=expiry_s)["index"]
    gate.log(1, start=index)
    gate.process.send_signal(signal.SIGSTOP)
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium(speed=1)
    time.sleep(FROZEN_S)
    gate.process.send_signal(signal.SIGCONT)
    gate.log(1, start=mesh.consoles[0].send(b"tick")["index"])
    assert gate.log(1, start=index)[0]["expiry"] != "expired"


def test_a_node_gains_nothing_from_a_medium_that_stood_before_it_was_replaced(lone_console: LiveNode) -> None:
    mesh, began = lone_console.mesh, time.monotonic()
    index = lone_console.send(b"open", wait="delivered")["index"]
    for process in lone_console.process, mesh.medium:
        process.send_signal(signal.SIGSTOP)
    stood_s = 3
    time.sleep(stood_s)
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium()
    lone_console.process.send_signal(signal.SIGCONT)
    lone_console.send(b"tick", wait="delivered")
    [entry] = lone_console.log(1, start=index)
    assert entry["age_min_s"] <= (time.monotonic() - began - stood_s) * SPEED + 0.5  # a medium makes up that much


def test_a_node_stops_if_nobody_knows_how_long_the_last_medium_ran(lone_console: LiveNode) -> None:
    mesh = lone_console.mesh
    index = lone_console.send(b"open", wait="delivered", expiry_s=86400)["index"]
    lone_console.process.send_signal(signal.SIGSTOP)
    mesh.medium.kill()
    mesh.medium.wait()
    (mesh.folder / "medium.key.time").write_bytes(b"lost")
    mesh.start_medium()
    eventually(lambda: (mesh.folder / "medium.key.time").stat().st_size > 4 and mesh.time_run_s() > 0)
    lone_console.process.send_signal(signal.SIGCONT)
    assert lone_console.process.wait(PATIENCE_S) == 2
    assert "start the node again" in lone_console.process.stdout.read()
    lone_console.start()
    assert lone_console.log(1, start=index)[0]["expiry"] == "unknown"
