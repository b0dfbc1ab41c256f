"""The hand-off example across a change of mesh."""

import subprocess
import sys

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
