# `sign-off --pass-to` ended with 0 though the "close" was overridden

**Found by** the tester of the operator's tools.

**Cause.** It went by the heir's state alone.

**Fix.** It waits for the verdict, and an overridden command does not count as passed.

**Test.** `test_a_command_that_is_overridden_at_the_heir…`.
