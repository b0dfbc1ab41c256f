# At a third console, a zone's "sound" stops a retried "open"

**Found by** reading the code. The retry is `unsent`, and its sender is told.

**Cause.** An entry tells that it moves sirens, but not whether it is a "stop", which a gate may heed too. So a retried "open" gives way to both.

**Open.** Sparing it would let it follow a gate's "stop". The entry would have to tell the two apart, which was not built.

**Test.** `KeyDate.OpenBugASoundLeavesAGateItsRetriedOpen`.
