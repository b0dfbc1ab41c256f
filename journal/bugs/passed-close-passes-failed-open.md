# Sign-off passed a "close" after an "open" that the heir had given up

**Found by** the tester of the commands. The leaver came back and sent the "open" last.

**Cause.** Any ticket counted as success.

**Fix.** Passing stops at a failed ticket.

**Test.** `test_nothing_is_passed_on_after_a_command_that_the_heir_has_given_up`.
