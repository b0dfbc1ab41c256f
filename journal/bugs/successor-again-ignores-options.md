# `successor`, run again, ignored its options

Found by the tester of zones, names, proofs and the register. It ended with 0, and took neither `--not-founders` nor `--require-proof`.

**Cause.** It took the folder's mesh for its own work without comparing founders, policy, names or zones.

**Fix.** It compares them, and refuses the folder if they differ.

**Cost.** None.

**Test.** `test_a_successor_is_not_taken_for_one_with_other_settings`.
