"""After a drill the cards are written anew from the same bundles, and one is missed."""

import shutil

import pytest
from live_mesh import PATIENCE_S, eventually


def start_on_new_cards(nodes, stick):
    for node in nodes:
        shutil.rmtree(node.data)
        shutil.rmtree(node.bundle)
        shutil.copytree(stick / str(node.id), node.bundle)
        node.start()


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
    start_on_new_cards(sound, stick)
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


def test_a_stray_that_went_on_alone_in_the_drill_halts_no_mesh_that_returns_from_a_power_cut(make_mesh, cli):
    mesh = make_mesh(consoles=2, relays=8)
    stick = shutil.copytree(mesh.folder / "bundles", mesh.folder / "stick")
    mesh.start()
    console, stray = mesh.consoles
    sound = [console, *mesh.relays]
    stray.log(console.send(b"drill")["index"])
    for node in sound:
        node.kill()
    gone = sorted(set(stray.status()["voters"]) - {stray.id})
    stray.await_pause_for(gone)
    cli("go-on", "--data", stray.data, "--view", stray.status()["view"], "--gone", ",".join(map(str, gone)),
        "--timeout", PATIENCE_S)
    stray.kill()
    start_on_new_cards(sound, stick)
    for node in sound:
        node.log(console.send(b"fire")["index"])
    for node in sound:
        node.kill()
    stray.start()
    stray.send(b"alone")
    for node in sound:
        node.start()
    eventually(lambda: console.status()["halted"] or console.status()["source"])
    assert not console.status()["halted"]
    close = console.send(b"close")["index"]
    for node in sound:
        assert not node.status()["halted"]
        assert node.texts(close) == ["fire"] * len(sound) + ["close"]
