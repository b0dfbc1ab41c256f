# Live units read `SILENT`

**Found by** the developers, with `emberline-census`: up to 4.9% under a hilltop.

**Cause.** One lost call or answer makes a unit silent until the next census.

**Fix, in part.** For a reader who waits, as `nodes` does, a census that newly lacks a unit is followed at once by a second, and an answer to either counts. That doubles the wait whenever a unit has just died, or is dead at a console's first census.

**Still open.** A table that is only watched, as on the page, still goes by one census. A second call for watchers too, with the unit unknown until it had missed both, was built and taken out: a region that was cut off then took over 130 s to show as silent, against the two minutes promised. Twelve consoles that start to watch together still fetch the states one after another. Meanwhile `nodes` gives those states as unknown.

**Tests.** `Census.WhoeverWaitsHearsThatAUnitIsSilentOnlyOnceItHasMissedTwoCalls`. `Census.AWatcherIsNotToldThatALiveUnitIsSilent` is expected to fail.
