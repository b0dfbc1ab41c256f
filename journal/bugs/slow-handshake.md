# A unit was slow to agree on its clock's name, so a gate did not open (open)

**Found by** the soak and the fault search, and listed as `clock-unshared`. New commands had no known age for 40 s, or for minutes behind one weak link.

**Cause.** A hello that collided at a meeting used up its try and its echoes, the gap soon grew to 10 s, and a lost question was not asked again.

**The cure, which was taken out again.** Commit `7f90d498` has it: the last row of [the trials](../soak-under-load.md#the-slow-handshake): a hello before its time counts for nothing, a node asks up to 30 times, and the gap doubles every eighth try. Seed 3071200246 of the fault search failed before, and passes. That probe of 120 seeds was not run again.

**Cost.** Frames in an idle field's first 90 s, on four paired seeds: +0.9%, +0.4%, +1.8%, +0.0% on 600 nodes, and -1.5%, -0.9%, +1.6%, -1.1% on 30. A node whose questions are never answered sends 30 hellos in about 35 s, once.

**Why it was taken out.** It changes the hellos of every boot, and so every story's luck. Seven stories then failed, and no limit may be eased:

| story | with the cure |
| --- | --- |
| `CollectionStory.AMinuteOfThreeCommands…` | a cost of 0.607 on one seed, for 0.6 |
| `OpenBug.TheCostHoldsOnANarrowField` | 4.95 on one seed, for 4.76 |
| `RevocationStory.ARelayWithOneNeighbour…` | 24 s on one seed, for 20 |
| `StrangerStory.ABusyMeshOnTheSameChannel…` | 8.2 s on one seed, for 8 |
| `StatusStory.ALongFieldWithNoConsoleOn…` | an idle mesh paused, on 2 of 48 seeds. None did without the cure, or in 4.0.0 |
| `PausedMiddle.OpenBugTheEndWithTheLaterKey…` | no alarm at the earlier side |
| `TwoStandIns.OrdersThatAreSecondsApart…/0` | two `go-on`s at one moment forked the log |

None is traced. The last two are probably faults of histories that other luck brings out, and not of the cure. Trace those first, and then land it again.

**Test.** `clock_handshake_test.cpp` has one that is expected to fail.
