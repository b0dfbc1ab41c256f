"""What a unit can tell of a command that is given in its first minutes."""

import pytest
from open_bug import open_bug, promise


def restart(mesh, nodes):
    for node in mesh.nodes:
        node.kill()
    mesh.outlast(20)
    for node in nodes:
        node.start()


@pytest.mark.parametrize("cuts", [0, pytest.param(2, marks=open_bug)])  # known issue: new-unit-unknown
def test_a_command_that_waited_was_given_after_the_installation(mesh, cuts):
    console, gate = mesh.consoles[0], mesh.relays[0]
    gate.outlast(10)
    if cuts:
        restart(mesh, [console])
    console.send(b"close", targets=gate.id, wait="queued")
    if cuts:
        restart(mesh, mesh.nodes)
    [entry] = gate.log(1)
    assert entry["vs_installation"] != "before"
    promise(entry["vs_installation"] == "after")
