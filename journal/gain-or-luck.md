# Telling a gain from luck

**Problem.** Most tuning was decided on one run of one seed, and little of it carried over. And with only the nodes' random streams changed, 5 of 446 quick stories had failed, so every change on the air could expect to be blocked.

## Draws

A draw changes the nodes' streams and nothing else. Draw 0 gives the old runs bit for bit.

| where the draw lives | verdict |
| --- | --- |
| a field of `Scenario` | Stories, plots and the fault search each make their own scenarios, so each would have to pass it on. |
| the thread, starting from `EMBERLINE_DRAW` | Chosen. It is hidden state, but only in the world outside the core, and one variable redraws every program. |

Playing a failed story again would forgive a safety check. So a story says what its scene is, and only a missed scene is drawn again.

| draw | played | failed |
| --- | --- | --- |
| 1 | all 802 tests of `tests/sim`, the seeded ones on seed 1 | the key that waits, which had missed its scene |
| 2 | 546 quick ones | none |
| 3 | the same | a node with no radio got a vote: [a true bug](bugs/node-with-no-radio-gets-a-vote.md) |
| 4 | 168 of them | that bug again, and `EventStory.AConsoleThatCannotBeAdmittedHasItWithinFiveSecondsOfItsBoot`, with 5.5 s |

So a story that fails on some draws may be right. The last one is not mended: it is a limit on time in a plain test, and belongs in `limits.toml`. The whole suite has not yet been played on three draws.

**Wrong guess.** For the story of the key that waits, the first scene was only "the other voter lacks the view". `run_until()` looks every 100 ms, and that voter follows sooner, so 23 of 41 plays missed it 16 times. Looking every millisecond brings it about in one draw of five.

## A limit that trips

| rule for 24 fresh seeds of both builds | verdict |
| --- | --- |
| block if the new one misses more | Of two equal builds that miss one seed in twenty, it blocks one in three. |
| block if it misses significantly more | Five misses against none are hardly significant, which would ease every limit. |
| block if the figure or the misses are significantly worse; excuse only if the new one misses no more; otherwise play 24 more, up to 96, and then block | Chosen, as `tools/retrial.py`. It excuses nothing that the first rule blocks on all the seeds played. |

The gate itself never excuses a trip: CI has no old build. So luck can still fail a row, until someone has run the retrial and recorded the miss.

## Paired comparisons

`bench/compare.py` takes the mean of the logarithms of the ratios, with Student's interval. Each line is 16 pairs on fresh seeds, with the new side on another draw. The planted build has every slot a tenth longer (`stamp_tick` of 9,735 µs).

| new side | scenarios | p50 | p99 | cost |
| --- | --- | --- | --- | --- |
| the same build | `steady-10` | 0.995 (0.979 to 1.011) | 0.989 (0.962 to 1.018) | **1.002** (1.000 to 1.004) |
| | | 0.993 (0.981 to 1.005) | 0.997 (0.974 to 1.020) | 1.000 (0.999 to 1.002) |
| | | 0.997 (0.984 to 1.011) | **0.965** (0.933 to 0.998) | 1.002 (1.000 to 1.003) |
| | `short` | 0.94 (0.83 to 1.07) | 1.07 (0.86 to 1.32) | 0.98 (0.95 to 1.01) |
| | | 0.90 (0.68 to 1.19) | 0.95 (0.69 to 1.32) | 0.97 (0.92 to 1.02) |
| | | 1.01 (0.95 to 1.08) | 0.96 (0.83 to 1.11) | 1.09 (0.93 to 1.28) |
| planted | `steady-10` | **1.107** (1.086 to 1.129) | **1.087** (1.049 to 1.126) | **0.955** (0.948 to 0.963) |
| | | **1.082** (1.065 to 1.100) | **1.042** (1.013 to 1.073) | **0.964** (0.959 to 0.968) |
| | | **1.083** (1.068 to 1.098) | **1.052** (1.035 to 1.068) | **0.960** (0.953 to 0.967) |
| | `short` | **1.12** (1.04 to 1.21) | 1.07 (0.93 to 1.25) | 0.98 (0.95 to 1.01) |
| | | 1.09 (0.93 to 1.28) | 1.09 (0.89 to 1.34) | 0.97 (0.93 to 1.02) |
| | | **1.26** (1.06 to 1.49) | **1.25** (1.01 to 1.55) | 0.99 (0.95 to 1.04) |

Bold intervals leave out 1. **One of the six comparisons of a build with itself showed a false gain,** and two showed a false loss of 0.2% in a cost. That is about what 95% means over so many figures. So a narrow gain must be confirmed on fresh seeds.

**Wrong guess.** Eight pairs were expected to show 5%. They do under a steady load. On incidents luck alone took a p99 from 5.6 to 22 s, and 16 pairs showed the planted tenth only two times in three. Those tails are the protocol's, and worth tracing. A rank-based interval would be narrower, but would hide them; it was not tried.

## The resumption that went from 33 to 118 s

`OpenBug.AFieldFifteenHopsLongCatchesUpInFiveSecondsAfterPowerCuts` cuts the power every 35 s, and a resumption takes 20 to 30. One that is not over by the next cut takes 35 s more, and the backlog grows. So its figure leaps between about 30 s, 70 s, 115 s and never. On seeds 101 to 124:

| build | median | under 40 s | never | commands delivered, against the row above |
| --- | --- | --- | --- | --- |
| `c0012bfa`, which recorded 33 s | 71 s | 8 | 1 | |
| `1efd0f66` | 74 s | 9 | 2 | 1.04 (0.96 to 1.12) |
| `65145115` without `5d79cbf3` | 69 s | 9 | 4 | 0.98 (0.95 to 1.01) |
| `65145115` | 108 s | 4 | 7 | 0.95 (0.91 to 1.00) |

**The recorded 33 s was luck:** that same build has a median of 71 s. The rest comes with `5d79cbf3`, the cure for [a quiet region](bugs/quiet-region-catches-up-in-waves.md). It takes any lag for a cut once messages have waited as long as rows are kept, which a stall after a power cut may satisfy as well. That mechanism was not traced further, and 24 pairs only just show the loss. It is left for the work on catch-up.

Nine rows had a miss that no seed shows today. Their eight seeds must now keep the limit. The miss stays on record, since eight seeds show no cure.

The five stories with a miss of `inf` now also state a share that is finite. Their margins follow from their spreads, so they are wide: through one relay, the seeds deliver from 0.6% to 47% of the commands, and only a collapse of most seeds fails.
