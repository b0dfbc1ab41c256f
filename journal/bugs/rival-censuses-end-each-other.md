# Under load, consoles ended each other's censuses

**Found by** the tester of the operator's tools. On 120 nodes at 20 commands a second, after a rezoning or with the table open at three consoles, `revoke` had not changed the key after 600 s. A stolen unit kept it.

**Cause.** A console gave another's census a fixed time, and then called its own, which every node answers instead. A loaded census takes longer than that, so none ended.
Three more faults lay beside it. A census was dropped unfinished after ten minutes. A slow caller could call again before its result had reached the others. And answers counted for two minutes from the call, so a longer census showed its own as unknown.

**Fix.** A caller that overruns floods a result with no answers every 30 s. That holds the others back for 75 s, even one that missed the call. It then always floods its result, after which a console at which somebody waits goes first, and the rest draw lots.
A census ends at ten minutes with what it has. Its answers count while it lasts, and for 40 s after its end at least.

**Not built.** Waiting for as long as answers are heard: the outer levels fall silent first, so a far console would still call. Doubling the patience: it wastes several censuses first, and makes a dead caller ever dearer.

**Cost.** One flood every 30 s of a census that overruns, and none for one that does not. A console waits 10 s longer for a caller that sends no result, and up to 75 s for one that dies while it overruns. The notice's version is now the time of its posting.
Censuses are no quicker: one that is under way must end before `revoke` gets its own.

**Tests.** `CensusStory.ConsolesThatWatchDoNotEndASlowCensus`: 72 s, where before it had not ended in 600 s. Six of `SlowCensus`. The tester's script, run once, changed the key after 249 s; its controls had taken 205 to 296 s.

**Not explained.** The same tester saw one of 12 rezoned relays give no receipt in 150 s, on 300 nodes at 10 commands a second. In three simulated runs of that rezoning, all receipts came within 5 s.
The tester's run had followed two changes of key, and nodes were still refilling just before, so that relay may not have had the entry yet.

**A regression,** found by the tester of the last fixes. A caller that was suspended for 135 s ended its census on waking, and showed live units as silent and a dead one as heard. It now drops that census, and calls again. `SlowCensus.ACallerThatWasSuspended…` shows it.
