# The banner was green over a jammed "boom gate"

**Found by** the fourth tester of the operator's tools, after a swap and a failed move.

**Cause.** The page knew such a unit for a gate only by its state, which had become `unknown`.

**Fix.** An unknown position counts at any unit but a siren. A first cure counted any topic's, and the tester of the fixes got that warning for an unused light.

**Test.** `test_a_unit_is_good_only_if_it_is_heard_and_as_wanted`.
