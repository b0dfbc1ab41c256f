# go-on discarded a majority that answered

**Found by** the tester of the core, at a relay that had just restarted in a working mesh.

**Cause.** The tool took any pause for a stopped order, but checked the voters only if the pause was theirs.

**Fix.** Before it signs an order that can split the log, it waits until the node blames the voters, or has had no evidence of the order for a minute. If the pause ends meanwhile, it refuses.

**Cost.** Up to a minute, at a node that has just started.

**Test.** `test_go_on_discards_no_running_voters_at_a_node_that_has_just_started`.
