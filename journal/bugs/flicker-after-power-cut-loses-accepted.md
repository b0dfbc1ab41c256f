# Power that flickered lost an accepted command

**Found by** the tester of earlier leads. The relays' cards lost a second in a power cut. The relays came on for 6 s, failed again, and returned with the console. Its accepted command was in no log, and no alarm rose.

**Cause.** Promises outlive their boots. The one voter that stayed on counted them as a quorum, ran out the wait for testimony, and proposed. The others accepted that proposal on their return.

**Fix.** After the wait the leader opens a second round, and proposes only if the boots that began the wait make a quorum in it. If other boots answer, or the round hangs for 8 s, the wait begins again.
No voter repeats or accepts a proposal that voids a message in its own log. Resetting the timer alone is not enough, since dead boots' promises never go away.

**Cost,** with the other changes to this wait:

| after a power cut | before | after |
| --- | --- | --- |
| `blackout` (600 nodes, every console back) resumes in | 14.3 s | 27.4 s |
| wait with a console off | 10 s, or none if it was no source | 25 s |
| wait with no console back | 10 s | 60 s |
| founding 225 nodes | 12 s | 13.5 s |

A voter that restarts more often than the wait lasts counts as absent.

**Tests.** `OrderPowerCuts.ThePromisesOfDeadBoots…`, `NorDoThoseOfVoters…` and `OrderPowerSchedules`. The fault search's `lost_seconds` now flickers: 2 of its first 300 seeds failed before the fix.
