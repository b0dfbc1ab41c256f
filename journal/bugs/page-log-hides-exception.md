# The page hid a zone's exceptions

**Found by** the tester of the clients. It showed "open" to a whole zone above the urgent "close" that had taken a gate out of it.

**Cause.** It ignored `zone_except`.

**Fix.** It names those units, and the entry's expiry.

**Test.** `test_the_log_names_the_units_that_a_command_to_a_zone_leaves_out`.
