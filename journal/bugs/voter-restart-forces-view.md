# At light load, each voter's restart forced the view's end

**Found by** the developers, who traced why one draw of `rolling` cost 0.77, against 0.60 in the last release. In that draw five voters are among the 120 relays that restart.

**Cause.** A restarted voter asks for its seat with a promise, and a source then plans the change. The other voters freeze if, with a promise standing, nothing becomes stable for one crossing, which is at most 4 s.
But a [collection](../../docs/maintainers/forwarding.md#collections) holds the votes back for up to 6 s, and [the tighter budget](cost-passes-the-bound.md) had made such waits common.
So four restarts in five ended in Paxos. That floods nine promises and as many acceptances, and twelve testimonies too, since the first five answers include a restarted one.

**Fix.** The voters add the time for which the transport may hold watermarks back, as the failure detector and status already did. Freezing later is always safe.

**Cost.** At light load, a view that really cannot become stable without its restarted voter ends up to 9 s later.

| `rolling`, seed 9 | cost | floods | notices | unicasts and requests |
| --- | --- | --- | --- | --- |
| last release | 0.596 | 0.377 | 0.015 | 0.081 |
| before | 0.768 | 0.440 | 0.088 | 0.112 |
| after | **0.694** | 0.428 | 0.041 | 0.104 |

## What is left

This draw still passes 0.6. A probe put each data frame down to its rule:

- A sixth of those frames are sent while a collection has failed, mostly in the seconds after a voter goes down or returns. A vote is probably lost on its way through that voter. Floods then take the place of unicasts.
- The debt from that lengthens the wait, and under long waits answers to NACKs cost 0.09 a command, against 0.04 before the first voter's restart. So the wait that should repay the debt adds to it. Who sends those NACKs was not traced.

No cure was tried for either. Other draws are in [the cost's own page](cost-passes-the-bound.md).

**Test.** `OrderVoters.VotesThatTheTransportHoldsBackDoNotForceTheEnd…`.
