"""Open bugs of exports, successors and the timeline."""

from open_bug import open_bug, promise
from test_true_records import gate_in_successor

pytestmark = open_bug


def test_a_successor_offers_the_close_that_its_gate_had_yet_to_carry_out(mesh, cli):
    gate = gate_in_successor(mesh, cli, b"close")
    promise(gate.call("GET", "/v1/inbox", stale="true", follow="false").lines[0].get("text") == "close")
