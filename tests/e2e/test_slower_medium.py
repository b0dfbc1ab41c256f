"""A node that has slept through a change of medium is told how long the new one has run."""

import signal
import time

from live_mesh import SPEED, LiveMesh

FROZEN_S = 10


def test_it_calls_no_live_command_expired(mesh: LiveMesh) -> None:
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
