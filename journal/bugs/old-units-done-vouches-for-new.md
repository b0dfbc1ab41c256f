# A swapped gate that had never moved read "reported done"

**Found by** the fourth tester of the operator's tools, with a new unit whose `act` never started.

**Cause.** The table of units took the sender's saved receipt, which was the old unit's.

**Fix.** An "open" or "close" from before the enrolment is `unknown` there until the new unit reports it, or a state. The command stays confirmed. A first cure dropped every such `done`, and the tester of the fixes found swapped sirens, and gates with a light, unconfirmed for good.

**Test.** `test_the_old_units_done_does_not_vouch_for_a_swapped_gate`.
