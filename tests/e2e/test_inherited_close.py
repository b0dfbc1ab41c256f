"""A gate in a successor mesh."""

from test_true_records import gate_in_successor


def test_a_gates_inbox_offers_nothing_inherited_and_the_operator_is_told_of_the_close_that_it_had_missed(mesh, cli):
    old, old_mesh = mesh.consoles[0], mesh.consoles[0].status()["mesh"]
    gate = gate_in_successor(mesh, cli, b"open", b"close")
    [end] = gate.call("GET", "/v1/inbox", stale="true", follow="false").lines
    assert end["incident_began_at"] == 2
    words = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", old.bundle, "--data", old.data,
                "--abandon-mesh", old_mesh).stdout
    assert f"     2  to {gate.id}: close\n" in words and ": open" not in words
