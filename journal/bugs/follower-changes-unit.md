# `log --follow --to NAME` changed its unit

**Found by** the tester of the operator's tools. Two units had exchanged names, and the node restarted.

**Cause.** The follower sent the name anew at each connection.

**Fix.** It connects again by the id that had the name at its start.

**Test.** `test_a_follower_keeps_to_its_unit_when_its_node_restarts_after_a_rename`.
