"""What a reader that has lost its own records, or its node for a while, can learn from the inbox."""

from live_mesh import eventually


def test_a_restarted_node_tells_that_it_has_restarted_and_what_was_reported(mesh):
    unit = mesh.relays[0]
    sent = [mesh.consoles[0].send(b"open", targets=unit.id, wait="delivered") for _ in range(3)]
    for command, outcome in zip(sent, ("done", "failed")):
        assert eventually(lambda: unit.call("POST", f"/v1/log/{command['cursor']}/{outcome}").status == 200)
    [run] = {unit.call("GET", "/v1/inbox").lines[-1]["run"] for _ in range(2)}
    for node in mesh.nodes:
        node.kill()
    unit.start()
    assert unit.call("GET", "/v1/inbox").refusal == (503, "catching_up")
    *entries, end = unit.call("GET", "/v1/inbox", stale="true").lines
    assert [entry.get("reported") for entry in entries] == ["done", "failed", None]
    assert end["run"] != run


def test_an_entry_keeps_the_name_that_the_unit_had_then(named_mesh, cli, tmp_path):
    console, unit = named_mesh.consoles[0], named_mesh.relays[0]
    former = unit.status()["name"]
    console.send(b"open", targets=unit.id, wait="delivered")
    (tmp_path / "names.csv").write_text(f"id,role,name\n{unit.id},relay,renamed\n")
    cli("provision", "names.csv", "--out", named_mesh.folder / "bundles", "--rename", "--data", console.data)
    console.send(b"close", targets=unit.id, wait="delivered")
    assert [line.get("own_name") for line in unit.call("GET", "/v1/inbox").lines] == [former, "renamed", None]
