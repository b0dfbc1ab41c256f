# Why sweeps were lost

## The problem

With [batons](batons.md), a line of 50 km took 8 to 15 s at two commands a second, where the design allows about 5. Busy air had the blame. A probe drew every frame by place and time, and followed each inward sweep to its end. It showed other causes:

| field | far sweeps that never reached the root | most of those |
| --- | --- | --- |
| 50 km, with radios receiving 7% of the time | 37 of 146 | ended by a callee |
| `c-01`: a ragged line of 73 hops, with 64 consoles, 16 of them in a camp | 73 of 111 | likewise |

A callee ended a sweep if it had heard it at its own distance from the root, or nearer. That was meant for copies. But a repeat looks the same, and so does any step sideways, which is how a sweep gets round a gap.

At full size there was a second cause. Under load links seem worse, so distances to the root rise, and a rise spreads by one hop for each hello. Nodes farther out then still tell the old distance, and lie in a **hollow**. On `full-size-02`, round after round ended at a distance of 93, and no outward sweep got past it.

## The changes, and what each gains

These are single runs on tuning fields, as p99 in seconds / cost. **Like runs differ by 1 s or more,** so only the counts and the larger steps mean anything.

| change | measure | without | with |
| --- | --- | --- | --- |
| A sweep counts its passes, and only copies with fewer end. | 50 km: far sweeps lost | 25% | 13% |
| | its p99 until a voter has all clocks | 3.8 | 3.0 |
| | `c-04`, towns: the same | 5.5 | 4.0 |
| The root's sweep leaves when the clocks have come, and at no fixed phase. With the next row. | `c-04`: median | 6.6 | 5.4 |
| A camp's consoles tell their clocks in one frame each, with no answer. | `c-01` before its peak: cost of sweeps | 0.45 | 0.38 |
| | `c-01` through a peak of 18 a second | 36.9 / 1.27 | 27.8 / 1.07 |
| With no runner ahead, a symbol is worth a fifth more. Tried at a quarter. | 50 km at 10 a second | 11.4 / 0.61 | 9.3 / 0.65 |
| That, and the period grows again with the load. | the same | | 9.7 / 0.59 |
| A distance rises only once no neighbour is nearer. | `large-06`, a ring of 1,631 | 14.5 / 0.97 | 15.3 / 0.94 |

**The last has no measured gain.** That ring may have no hollows. It stays because the hollows at full size were plain to see, and a run without it was not afforded there.

## Fresh seeds

All changes together, but for the two mends below, against the commit before them. Seeds 8811 to 8813, in virtual time.

| field, commands a second | p99 before | after | cost before | after | must be |
| --- | --- | --- | --- | --- | --- |
| line of 50 km, 2 | 8.5, 9.9, 7.4 | 6.6, 7.4, 6.5 | 0.82, 0.81, 0.71 | 0.79, 0.87, 0.74 | 7 / 0.7 |
| ring of 100 km, 2 | 11.9, 13.8, 10.9 | 9.1, 13.2, 12.0 | 0.96, 1.04, 1.08 | 0.89, 1.08, 1.10 | 8 / 0.7 |
| line of 100 km, 2 | 15.7, 16.2, 13.6 | 12.9, 14.3, 14.9 | 1.17, 1.13, 1.10 | 1.14, 1.11, 1.14 | 14 / 0.8 |
| line of 50 km, 10 | 12.2, 12.0, 8.3 | 11.2, 10.0, 7.7 | 0.58, 0.60, 0.52 | 0.56, 0.63, 0.52 | 11 |

p99 fell to 0.89 of what it was, in the geometric mean, at the same cost. **No row holds on all three seeds.** At two a second, data and sweeps make 0.67 to 0.77 of the cost, and the rest is a young mesh's upkeep.

Of the 16 `bands` of seed 8814, twelve were swept. Their calm p99 fell to 0.90, and the worst pair rose from 7.6 to 9.0 s. The other four did not change. One, a ring that a fire cuts, ended with two commands undelivered: see below.

[The table at full size](where-the-time-goes-on-a-line.md) has four more incidents.

## What failed

- **Runners that carry a mix** of their fragment and the recent ones. The surplus frames of a runner should mend for free. Data cost the same 0.45, and the time until 90% had a message rose from 3.1 to 7.5 s at the 99th percentile. At ten a second p99 rose from 11.4 to 13.0 s.
- **Less flood behind a runner,** or runners only where many lack the fragment. What one kind of frame saved, the other spent: data stayed at 0.44 to 0.46.
- **Counting passes, with only a cap against loops.** In a hollow a sweep then circled for up to 450 frames. A node now passes one on twice at most.
- **Counting passes, without the camp's rule.** Sweeps that no longer died jammed the band at the camp, and `c-01` went from 25 to 37 s. It ends at 29.6 s, against 27.7 before all this.
- **Unanswered frames in a camp whose way is cut.** On the burning ring, seven live consoles were dropped in most runs, and in none without the rule. Why was not found. Consoles now call for answers again once sweeps have ceased in free air, and both seeds that had failed then delivered everything.
- **Comparing a neighbour's rounded distance with the exact own one.** Two nodes at one distance then never rose. Writing the unit test found it.
- **No gain beyond the noise:** voters that start a sweep as soon as they have voted; a callee that keeps a sweep when the carrier is busy; repeats only in own slots; counts from an older base, which shorten the frames of 64 consoles by a third.
- **A second root, or a round among the voters,** was only reckoned. At equal cost it saves half a second, since its frames come out of the period.

Commit `7872ae7f` has the trials as patches, with the probe.

## Left

- **Busy air.** From about five fragments a second a sweep takes two to four slots a hop. On `large-06`, 129 still died on the way, for 168 that arrived. Outward ones die too, and several voters then act as roots.
- **The flood.** From six fragments a second there are no runners, and a fragment takes 50 ms a hop. On a line of 50 km a command is stable after 4 s, and its message reaches the far end after 6.5.
- **A cut ring.** Routes lead into the cut for minutes, and clocks from beyond it only ride. The order then stalls for 15 to 25 s.
- **The price of a period.** Sweeps cost 0.2 at two commands a second, and a command waits for two periods. Periods of about 0.7 times the length took `c-04` from 9.2 to 7.8 s, for 0.06.
