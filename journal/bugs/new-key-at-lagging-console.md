# `revoke --new-key` gave the key to a replaced unit

**Found by** the tester of the operator's tools, at a console that was cut off for the run's first seconds.

**Cause.** The wait for the mesh's latest records left out `--new-key`.

**Fix.** It waits too, and changes the key again if those records name a replaced unit.

**Test.** `test_a_new_key_at_a_console_that_lags_leaves_a_replaced_unit_out`.
