# One late "close" to a list hung every relay

**Found by** the tester of the limits. A truck came back with a "close" for 256 gates, after 8,000 commands to a zone. Every relay computed for over a minute and took 165 MB, so the order stopped. The named gates hung again after each restart.

**Cause.** `Standings::judge` walked back once for each target, in one turn of the radio's thread. A relay does not know the others' zones, so each command to a zone was a doubtful rival with a walk of its own, and no doubtful answer was kept. `ProofWatch` and the scrubber asked for all that, and used none of it.

**Fix.** [One walk serves all targets, in short turns](../judging-in-turns.md), and its answer is kept. Readers that need no standing ask for none.

**Tests.** `Supersession.ARelayJudgesALateList…` counts the reads of each turn. `SupersessionModel.ShortTurns…` compares every verdict with the plain rule while the node learns.
