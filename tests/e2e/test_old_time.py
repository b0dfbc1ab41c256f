"""Nothing old passes for fresh, whatever was frozen or restarted meanwhile."""

import signal
import time

import pytest
from live_mesh import SPEED, LiveMesh, LiveNode, eventually

SLEEP_MESH_S = 15


def age_s(node: LiveNode, index: int) -> float:
    """Waits until the node knows it."""
    return float(eventually(lambda: node.log(1, start=index)[0]["age_s"]))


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
