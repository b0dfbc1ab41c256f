# A cut-off relay said "Delivering" for 100 s

**Found by** the developers, who listed it as a known issue.

**Cause.** A relay went only by the age of its evidence, which must allow for two idle pulses.

**Fix, in part.** A relay that hears no frame at all is cut off after 600 s divided by its neighbours, and 45 s at the least.

**Still open.** Relays that are cut off together take 100 s, and a console in a larger part takes [a minute](cut-off-console-notices-late.md). Such a part looks whole until a pulse fails. A pulse costs two frames a node, so one every 15 s would by itself take an idle mesh past its bound of 0.1 a second.

**Tests.** `StatusStory.ARelayThatLosesManyNeighboursSaysSoWithinAMinute`. `StatusStory.RelaysThatAreCutOffTogetherSaySoWithinAMinute` is expected to fail.
