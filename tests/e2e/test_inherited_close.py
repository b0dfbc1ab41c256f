"""A gate in a successor mesh."""

from live_mesh import eventually
from open_bug import open_bug, promise
from test_gate import Gate
from test_true_records import gate_in_successor


def test_it_carries_out_the_close_that_it_had_missed(mesh, cli, repository):
    gate_in_successor(mesh, cli, b"open", b"close")
    gate = Gate(mesh, repository / "examples/gate/gate.py")
    gate.start()
    assert eventually(gate.moves) == ["close"]


@open_bug
def test_its_inbox_offers_that_to_any_reader(mesh, cli):
    gate = gate_in_successor(mesh, cli, b"close")
    promise(gate.call("GET", "/v1/inbox", stale="true", follow="false").lines[0].get("text") == "close")
