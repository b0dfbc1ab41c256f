# A cut-off node calls the register complete

**Found by** the tester of the operator's tools. `revoke --update-register` ended with 0, and lacked a revocation.

**Cause,** as read. It goes by `caught_up`, and not by `await_records`.

**Open.** No fix has been tried. `test_a_cut_off_console_does_not_call_the_register_complete` is expected to fail.
