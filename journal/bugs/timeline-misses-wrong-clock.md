# The timeline misses a wrong clock

**Found by** the tester of the operator's tools. A console restarted an hour slow. In one order of the files, "close" was dated before its "open", with code 0.

**Cause.** `TimelineMerge::combine` compares clocks only at every 1,000th entry, or where the later source has receipts.

**Fix.** It compares every entry's times, as text unless they differ. A time that goes back by over 20 s is a gap too, so one logbook can show it.

**Test.** `test_the_timeline_finds_a_clock_that_was_wrong_for_a_while`.
