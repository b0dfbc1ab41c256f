# A siren took another's time

**Found by** the tester of the connectors: "Ridge" sounded with "North Ridge".

**Cause.** It searched the text for its name.

**Fix.** It parses the whole sequence into names and times, and compares folded names. Unless all is understood and it has exactly one time, it reports `failed`. The cost: no free words after "sound".

**Test.** `test_a_siren_takes_only_its_own_time_however_its_name_is_spelled`.
