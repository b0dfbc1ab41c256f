"""A console's lid is shut and opened again, while the mesh runs on."""

import signal
import struct
import subprocess
import time
from pathlib import Path

from live_mesh import SPEED, eventually

SLEEP_MESH_S = 20


def test_ages_and_expiries_stay_true_across_a_suspend(make_mesh, tmp_path, monkeypatch):
    mesh = make_mesh(consoles=2, relays=5)
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium(speed=1)  # so that the machine's clock and the mesh's agree, as they do in the field
    sleeper, witness = mesh.consoles[1], mesh.consoles[0]
    shim, slept = tmp_path / "shim.so", tmp_path / "slept"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("suspend_shim.cpp")], check=True)
    slept.write_bytes(bytes(8))
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("SLEPT", str(slept))
        environment.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
        sleeper.start()
    for node in set(mesh.nodes) - {sleeper}:
        node.start()
    mesh.send_until_live_at(witness)  # it may have started last
    index = mesh.send_until_live_at(sleeper)["index"]

    sleeper.process.send_signal(signal.SIGSTOP)
    stopped = time.monotonic_ns()
    eventually(lambda: (witness.log(1, start=index)[0]["age_s"] or 0) > SLEEP_MESH_S)
    # It wakes before its link does, so it is asked on the clock that it went to sleep with.
    mesh.medium.send_signal(signal.SIGSTOP)
    with slept.open("r+b") as file:
        file.write(struct.pack("=q", time.monotonic_ns() - stopped))
    sleeper.process.send_signal(signal.SIGCONT)
    [entry] = sleeper.log(1, start=index)
    assert (entry["age_s"], entry["catch_up"]) == (None, True)
    assert sleeper.status()["pause"]
    sent = sleeper.send(b"close gate 7", expiry_s=SLEEP_MESH_S - 2, wait="queued")

    mesh.medium.send_signal(signal.SIGCONT)
    assert sleeper.call("GET", f"/v1/commands/{sent['ticket']}", wait="accepted").status == 200
    assert sleeper.log(1, start=index)[0]["age_s"] > SLEEP_MESH_S


def test_a_node_that_slept_through_the_start_of_a_new_medium_counts_its_sleep(lone_console):
    mesh, sleep_s = lone_console.mesh, 5
    before = mesh.send_until_live_at(lone_console)
    lone_console.process.send_signal(signal.SIGSTOP)
    mesh.medium.kill()
    mesh.medium.wait()
    began_s = mesh.time_run_s()
    mesh.start_medium()
    eventually(lambda: mesh.time_run_s() > began_s + sleep_s * SPEED)  # it begins with no node to tell it the time
    lone_console.process.send_signal(signal.SIGCONT)
    age_s = eventually(lambda: lone_console.log(1, start=before["index"])[0]["age_s"])
    assert age_s >= sleep_s * SPEED
