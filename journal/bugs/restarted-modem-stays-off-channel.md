# A MeshCore modem that restarted was not tuned again while it heard strangers

**Found by** the tester of the connectors. It was still on its default channel after 100 s.

**Cause.** Any frame counted as a sign that the modem was tuned.

**Fix.** Only frames that the node has opened count. `radio-test` has no node, and still counts all.

**Test.** `test_a_modem_that_restarts_is_tuned_again_though_it_hears_strangers`.
