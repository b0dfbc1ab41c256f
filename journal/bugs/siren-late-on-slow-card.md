# A siren sounded late, and reported "done"

**Found by** the tester of the connectors, with a sync of 3.5 s.

**Cause.** It judged the time before saving its cursor, and not after.

**Fix.** It asks the node again after the save, for the time and for a later command.

**Test.** `test_a_siren_that_a_slow_card_makes_late_stays_silent`.
