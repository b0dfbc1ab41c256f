# A command between two requests to a frozen console went out after its expiry

**Found by** the tester of the fixes to urgent commands.

**Cause.** Such a request has only its pipeline's span for a date, and that expired only "open" and "stop".

**Fix.** It expires any routine command, whose sender is told. An urgent one still goes, with no greatest age.

**Test.** `test_one_between_others_that_expired_in_the_stall_is_not_sent`.
