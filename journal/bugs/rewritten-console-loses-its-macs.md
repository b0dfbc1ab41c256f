# A console whose bundle was written anew signed everything

Found by the tester of zones, names, proofs and the register. Each 200-byte command to a gate then took a second frame.

**Cause.** Any unconfirmed order cleared all its pair keys.

**Fix.** Only those of the ids that later open orders void are left out, which the bundle that it stands in for could not use either.

**Cost.** None.

**Test.** `test_a_console_that_is_written_anew_keeps_the_pair_keys_of_all_but_the_voided`.
