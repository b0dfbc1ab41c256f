# `revoke NAME` takes the wrong gate

**Found by** the tester of the operator's tools. A rename that moved the name had timed out.

**Cause,** as read. `ids_of` goes by the roster with its open orders.

**Fix.** A name is refused while an open order takes it from its unit.

**Test.** `test_revoke_refuses_a_name_that_an_unfinished_rename_moves`.
