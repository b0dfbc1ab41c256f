"""After a drill the cards are written anew from the same bundles, and one is missed."""

import shutil

import pytest
from live_mesh import eventually


@pytest.mark.parametrize(("place", "drill_commands", "fire_commands"), [(-1, 3, 6), (-1, 6, 1), (1, 3, 6)],
                         ids=["a relay", "a relay with the longer log", "a console that voted"])
def test_a_unit_left_from_a_drill_halts_alone(make_mesh, place, drill_commands, fire_commands):
    mesh = make_mesh(consoles=2, relays=10)
    stick = shutil.copytree(mesh.folder / "bundles", mesh.folder / "stick")
    mesh.start()
    console, stray = mesh.consoles[0], mesh.nodes[place]
    sound = [node for node in mesh.nodes if node is not stray]
    for _ in range(drill_commands):
        stray.log(1, start=console.send(b"drill")["index"])
    for node in mesh.nodes:
        node.kill()
    for node in sound:
        shutil.rmtree(node.data)
        shutil.rmtree(node.bundle)
        shutil.copytree(stick / str(node.id), node.bundle)
        node.start()
    for _ in range(fire_commands):
        console.send(b"fire", wait="delivered")

    def shuns():
        return any(f"takes nothing from node {stray.id}," in alarm for alarm in console.status()["alarms"])

    stray.start()
    eventually(lambda: stray.status()["halted"])
    eventually(shuns)
    close = console.send(b"close", timeout_s=15)["index"]
    for node in sound:
        assert not node.status()["halted"]
        assert node.log(1, start=close)[0]["text"] == "close"
    assert stray.status()["halted"]

    stray.kill()
    shutil.rmtree(stray.data)
    stray.start()
    assert stray.log(1, start=close)[0]["hash"] == console.log(1, start=close)[0]["hash"]
    eventually(lambda: not shuns())
