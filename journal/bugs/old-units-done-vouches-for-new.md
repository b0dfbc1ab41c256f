# A swapped gate that had never moved read "reported done"

**Found by** the fourth tester of the operator's tools, with a new unit whose `act` never started.

**Cause.** The table of units took the sender's saved receipt, which was the old unit's.

**Fix.** It leaves out a saved `done` for an entry from before the enrolment. The new unit's own report comes by the census, and the command stays confirmed.

**Test.** `test_the_old_units_done_does_not_vouch_for_a_swapped_gate`.
