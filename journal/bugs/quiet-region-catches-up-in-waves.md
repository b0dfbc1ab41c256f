# A quiet region took 11 s to get ten commands

**Found by** the outside judge, in `heal-quiet`. The tester of the bounds traced it.

**Cause.** Nodes that are cut off together hear no silence, so a lag of 12 messages or fewer did not pass for a cut. Each ring of nodes waited 2.5 s for rows that its neighbours had long dropped.

**Fix.** Any lag is a cut once messages have waited for as long as rows are kept, unless rows kept coming all that while. A leap of 12 messages or fewer does not end such a cut.

| catch-up, in seconds | seed 985000002 | 985000003 |
| --- | --- | --- |
| before | 10.6 | 5.1 |
| first form: no row at all has come for 13 s, and any leap ends the cut | 6.8 | 8.4 |
| **the fix** | 1.9 | 1.3 |

The first form missed a console that had heard a row 10 s before the heal. On the other seed, the last node leapt one message, to a neighbour's old step, and then took itself for healed.

On 36 fresh seeds (985000101 to 112, 201 to 212 and 301 to 312), three took over 5 s. They went from 7.5, 11.1 and 13.3 s to 1.6, 1.5 and **10.8**. The others moved by under 0.2 s, and no cost rose. The fault search passed 60 seeds from 985000000.

**Left.** Seed 985000112 still misses. It is not traced, and no test shows it. The rule needs a waiting message, so a region that knows of none gains nothing. A long stall of the whole mesh may now bring needless checkpoints.

**Tests.** `CatchUp.AnyLagIsACutAfterAWaitThatOutlastsTheRows` and `CatchUp.ALeapOfOneOldStepDoesNotEndSuchACut`. Both fail without the fix.
