"""A node that has just started may have an old disk, and must not answer as if it knew the present."""

import shutil

from live_mesh import eventually


def test_nodes_with_old_or_empty_disks_refuse_until_they_have_caught_up(mesh, cli, tmp_path):
    console, old, empty = mesh.consoles[0], mesh.relays[0], mesh.relays[1]
    console.send(b"close", targets=old.id, wait="delivered")
    for node in (console, old):
        node.stop()
        shutil.copytree(node.data, tmp_path / f"morning-{node.id}")
        node.start()
    opened = console.send(b"open", targets=old.id, wait="delivered")
    for node in mesh.nodes:
        node.stop()

    for node in (console, old, empty):
        shutil.rmtree(node.data)
        if node is not empty:
            shutil.copytree(tmp_path / f"morning-{node.id}", node.data)
        node.start()
    eventually(lambda: old.status()["radio"]["neighbours"] == 2)
    refusal = (503, "catching_up")
    assert old.call("GET", "/v1/log").refusal == empty.call("GET", "/v1/log").refusal == refusal
    assert old.call("GET", "/v1/log", limit=2, **{"from": 1}).refusal == refusal
    assert old.call("POST", "/v1/log/1/done").refusal == refusal
    assert console.call("GET", f"/v1/commands/{opened['ticket']}").refusal == refusal
    cli("status", "--data", console.data, "--command", opened["ticket"], code=4)
    cli("status", "--data", old.data, code=1)
    assert (old.status()["caught_up"], old.status()["evidence_age_s"]) == (False, None)
    assert "--stale" in cli("log", "--data", old.data, code=1).stderr

    # What it has is right, and is there for whoever asks for no more.
    assert old.texts(1) == ["close"]
    assert len(old.call("GET", "/v1/log", limit=1, **{"from": 1}).lines) == 1
    assert [entry["text"] for entry in old.call("GET", "/v1/log", stale="true").lines] == ["close"]
    assert "close" in cli("log", "--data", old.data, "--stale").stdout

    for node in set(mesh.nodes) - {console, old, empty}:
        node.start()
    for node in (old, empty):
        answer = eventually(lambda: (read := node.call("GET", "/v1/log")).status == 200 and read)
        assert [entry["text"] for entry in answer.lines] == ["close", "open"]


def test_a_report_is_confirmed_only_once_it_is_saved_and_then_stands(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    sent = console.send(b"close", targets=gate.id, wait="delivered")
    eventually(lambda: gate.status()["caught_up"])
    gate.set_disk_full(True)
    assert gate.call("POST", "/v1/log/1/done").refusal == (503, "disk_failing")
    gate.set_disk_full(False)
    eventually(lambda: gate.call("POST", "/v1/log/1/done").status == 200)
    gate.kill()

    gate.start()
    eventually(lambda: gate.status()["caught_up"])
    assert gate.call("POST", "/v1/log/1/failed").refusal == (409, "already_reported")
    assert gate.call("POST", "/v1/log/1/done").status == 200
    eventually(lambda: console.command(sent)["confirmed"])
