"""Hand-offs in races, and across a change of mesh."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from live_mesh import eventually


def test_after_a_successor_a_lost_holders_replacement_frees_its_sector(mesh, cli, repository):
    def hand(console, verb):
        eventually(lambda: console.status()["caught_up"])
        words = [sys.executable, repository / "examples/handoff/handoff.py", "--data", console.data, verb, "sector-3"]
        return subprocess.run(words).returncode

    survivor, holder = mesh.consoles
    assert hand(holder, "take") == 0
    survivor.log(1)
    old_mesh = survivor.status()["mesh"]
    for node in mesh.nodes:
        node.stop()
    heirs = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", survivor.bundle, "--data", survivor.data,
                "--abandon-mesh", old_mesh, "--not-founders", holder.id, "--json")
    for node in mesh.nodes:
        node.bundle, node.data = mesh.folder / "heirs" / str(node.id), mesh.folder / "new-data" / str(node.id)
        if node is not holder:
            cli("log", "import", heirs["log"], "--bundle", node.bundle, "--data", node.data)
            node.start()
    assert hand(survivor, "take") == 4

    holder.start()  # any unit, with an empty disk and the bundle of that id
    assert hand(holder, "release") == 0
    survivor.log(2)
    assert hand(survivor, "take") == 0


def test_a_console_that_is_behind_a_takes_condition_gives_no_second_holder(mesh):
    holder, late = mesh.consoles
    eventually(lambda: holder.status()["caught_up"] and late.status()["caught_up"])
    with ThreadPoolExecutor() as pool:  # so that its log surely lacks entry 1
        second = pool.submit(late.submit, "take", subject="sector-3", if_quiet_since=1)
        assert holder.send("take", subject="sector-3", if_quiet_since=0)["index"] == 1
        assert second.result().status != 200
    late.log(1)
    assert late.submit("take", subject="sector-3", if_quiet_since=1).refusal == (409, "held")


def test_the_condition_that_a_refusal_advises_holds_after_a_race(mesh):
    holder, loser = mesh.consoles
    eventually(lambda: holder.status()["caught_up"] and loser.status()["caught_up"])
    loser.log(holder.send("take", subject="sector-3", if_quiet_since=0)["index"])
    assert loser.submit("take", subject="sector-3", if_quiet_since=0).refusal == (409, "overridden")
    holder.log(2)
    advised = holder.submit("release", subject="sector-3").json["message"].split()[-1]
    assert holder.submit("release", subject="sector-3", if_quiet_since=advised).status == 200


def test_a_blank_subject_is_refused_though_its_hand_off_has_waited_for_the_log(lone_console):
    for condition in 0, 1000:
        assert lone_console.submit("take", subject=" ", if_quiet_since=condition).refusal == (400, "invalid")
    assert lone_console.send("hello")["index"] == 1
