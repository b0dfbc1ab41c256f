# Another node's bundle overwrote one with a damaged file

A lead of the second tester of the operator's tools. The old node's log could then no longer be exported.

**Cause.** A bundle whose token or names could not be read counted as none.

**Fix.** Its `node.json` decides. The kept copy gets fresh tokens for damaged ones. Damaged names stay damaged, since without them it would pass for the bundle of a unit in no zone.

**Test.** `test_another_nodes_bundle_keeps_the_old_one_though_that_is_damaged`.
