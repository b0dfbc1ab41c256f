# `sign-off` said nothing of a "close" that failed while it ran

**Found by** the tester of the operator's tools.

**Cause.** It listed only the commands that still awaited a report at its end.

**Fix.** One that failed meanwhile stays in that list.

**Test.** `test_sign_off_lists_a_command_that_fails_meanwhile`.
