"""A console's subjects in a successor mesh."""

from live_mesh import eventually
from open_bug import open_bug, promise


@open_bug
def test_a_subject_that_was_released_is_not_held(lone_console, cli):
    console, folder = lone_console, lone_console.mesh.folder
    taken = console.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")
    console.send("release", subject="sector-3", if_quiet_since=taken["cursor"], wait="delivered")
    old_mesh = console.status()["mesh"]
    console.stop()
    heirs = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", console.bundle, "--data", console.data,
                "--abandon-mesh", old_mesh, "--json")
    console.bundle, console.data = folder / "heirs" / str(console.id), folder / "data/heir"
    cli("log", "import", heirs["log"], "--bundle", console.bundle, "--data", console.data)
    console.start()
    eventually(lambda: console.status()["caught_up"])
    held = console.call("GET", "/v1/held/subjects")
    assert held.status == 200
    promise(not held.lines)
