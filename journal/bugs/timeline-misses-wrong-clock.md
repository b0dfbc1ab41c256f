# The timeline misses a wrong clock

**Found by** the tester of the operator's tools. A console restarted an hour slow. In one order of the files, "close" was dated before its "open", with code 0.

**Cause,** as read. `TimelineMerge::combine` compares clocks only at every 1,000th entry, or where the later source has receipts.

**Open.** No fix has been tried.
