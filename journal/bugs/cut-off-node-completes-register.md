# A cut-off node calls the register complete

**Found by** the tester of the operator's tools. `revoke --update-register` ended with 0, and lacked a revocation.

**Cause,** as read. It goes by `caught_up`, and not by `await_records`.

**Fix.** It waits for word from the mesh that is newer than its own start. With none, it saves what the node knows and ends with 4.

**Test.** `test_a_cut_off_console_does_not_call_the_register_complete`.
