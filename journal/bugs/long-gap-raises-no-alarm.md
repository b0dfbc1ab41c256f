# A gap that nobody filled raised no alarm unless the order was paused

**Found by** reading, as a lead. A story showed it, with two wiped relays that were cut off together in their refill.

**Cause.** The pause stood in for "this is no ordinary long refill".

**Fix.** The alarm is raised once the gap has not shrunk for two minutes, unless the node is cut off.

**Test.** `StatusStory.AGapThatNoNeighbourFillsRaisesAnAlarmThoughTheOrderIsNotPaused`.
