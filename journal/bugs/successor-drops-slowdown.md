# successor dropped the slow-down

Found by the tester of earlier leads. Against a node on a medium, the new mesh had none.

**Cause.** The status gave the medium's.

**Fix.** It also gives `provisioned_slowdown`.

**Cost.** None.

**Test.** `test_a_successor_of_a_running_node_keeps_its_slowdown`.
