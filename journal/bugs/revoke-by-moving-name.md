# `revoke NAME` takes the wrong gate

**Found by** the tester of the operator's tools. A rename that moved the name had timed out.

**Cause,** as read. `ids_of` goes by the roster with its open orders.

**Open.** No fix has been tried. `test_revoke_refuses_a_name_that_an_unfinished_rename_moves` is expected to fail.
