# Live units read `SILENT`

**Found by** the developers, with `emberline-census`: up to 4.9% under a hilltop.

**Cause.** One lost call or answer makes a unit silent until the next census.

**Fix, in part.** For a reader who waits, as `nodes` does, a census that newly lacks a unit is followed at once by a second, and an answer to either counts. That doubles the wait whenever a unit has just died, or is dead at a console's first census.

**Fix for watchers,** such as the page. They get the second call too, and a unit that has missed only one is unknown until 110 s after its last answer. Without that limit, a region that was cut off took over 130 s to show, against the two minutes promised. With a like doubt for units that another console had never heard, one seed took 128 s. The worst of eight now takes 98 s.

**Cost.** One more census whenever a unit newly misses one.

**What is left.** Where a census takes over 32 s, the doubt has run out by its end, and a live unit is silent until it answers the second call. Twelve consoles that start to watch together fetch the states one after another.

**Tests.** `Census.WhoeverWaitsHearsThatAUnitIsSilentOnlyOnceItHasMissedTwoCalls` and `Census.AWatcherIsNotToldThatALiveUnitIsSilent`.
