# A new gate ended beside a relay that started at the present

**Found by** the tester of the clients.

**Cause.** It took its first cursor from a node that had not caught up, and ended at the 410 that followed.

**Fix.** It waits for the node, and goes on from the node's first index with a warning.

**Test.** `test_a_new_gate_begins_where_its_node_does`.
