# TAK did not say UNCONFIRMED for a disputed receipt, or a unit with no state

**Found by** the fourth tester of the operator's tools, with a gate whose `act` was not running.

**Cause.** The doubt was only ever attached to a state, and a disputed receipt passed if the state matched.

**Fix.** Both are now unconfirmed.

**Test.** `test_tak_says_that_a_gate_with_no_state_owes_its_close`. The disputed receipt has only the script of its finder.
