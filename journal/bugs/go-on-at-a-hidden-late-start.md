# `go-on` took a unit that had started at the present for the only voter

**Found by** the tester of the fixes to `go-on`. The tool signed an order that the core refused, and ended with "The order stands". Nothing was lost.

**Cause.** A regression: an emptied disk now keeps its late start out of `first_index` until the order works, and the tool went by that.

**Fix.** Status has `started_at_present`, and the tool reads it.

**Test.** `test_go_on_makes_no_only_voter_of_a_unit_that_started_at_the_present_in_the_pause`.
