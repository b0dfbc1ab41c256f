# Limits are judged over seeds

**Problem.** Most stories compared one seed with a limit. Any change to the air redraws every run, so such a story trips for no reason,
or passes by luck. Known misses were hunted over up to 200 seeds, and had no upper bound at all.

**Choice.** The limits moved, unchanged, to `tests/sim/limits.toml`, whose head states the rules. Its 89 stories take about 7,400 CPU-s
at `-O1` on a busy machine, which is four minutes of 32 cores. The story of an hour without voters plays only two seeds, at 115 CPU-s each.

| option | verdict |
| --- | --- |
| a test for each seed | A median needs all seeds, so results would pass through files to a later test. Not built. |
| a thread for each seed, and CTest books eight cores | Chosen. `remove_rules.py` needs no change. |
| a fixed share as the margin of a miss | A cost's worst seed is 1% past its median in one story, and a wait's is eight times it in another. No share fits both. |
| a margin from the recorded spread | Chosen. How often a redraw trips it has not been measured. |

A row that all eight seeds keep has no margin. If one seed in twenty misses it, a third of all redraws will show that.

## The stall of seed 30

With a quarter of the field refilling at 14 commands a second, the hunt for a stall of over 2 s reached seed 30, and broke the limit on the p90 there.
It looked like a regression. The same scenario file through both programs says otherwise:

| | seeds | stalls over 2 s | p90 over 2 s |
| --- | --- | --- | --- |
| 8eef35b5 (2.0.0) | 1 to 31 | seed 8: 2.3 s; seed 30: 9.1 s | seed 30: 4.6 s |
| f7f42046 | 1 to 33 | none; seed 30: 1.6 s | none |

The story itself gave 11.0 s (p90 5.2 s) at 342879ed, and 10.2 s (6.1 s) at 5f412faa. Later draws do not show it, and nothing was done to cure it.
That one seed stalls in three builds suggests a cause in what the seed fixes early, such as the voters' places; it was not traced.
`OpenBug.NoRefillWithLittleAirToSpareStallsTheOrder` plays seeds 25 to 32 and records those figures, so that they do not loosen seeds 1 to 8.

## What eight seeds showed

Seeds that missed when the table was made, in stories that 2.0.0 passes on one seed. For 2.0.0, the same stories were linked to its libraries.

| story | limit | seeds that miss, and the worst | 2.0.0 |
| --- | --- | --- | --- |
| a card that has stalled before delays others | 2 s | 3: 3.3 s | 2: 2.6 s |
| unicasts after a burst to all relays | 132 | 2: 166 | 1: 157 |
| receipts missing after 10 s | 0 | 1: one of 40 | none |
| a spell's last command along a line | 8 s | 1: 12.1 s | none: 4.0 s |
| the longest command of one frame, at the peak | 5 s | 8: 12.5 s | none: 2.3 s |
| three commands a second on 400 nodes | 5 s | 7: 5.8 s | 3: 5.7 s |

The last two missed in the median, so they got no recorded miss. b25eaf3d cured the first of them.
The second still fails: its median is 5.09 s after that commit, 5.15 s before, and 4.95 s in 2.0.0.
That commit's redraw also took away the missing receipt, and a stall of 2.2 s on seed 1 of the refill, so those rows have no miss.

Four overloaded fields record `inf`: their p99 lies beyond the end of the run. Those rows show a cure, but no worsening.

## A record that was too kind

The catch-up after a short cut at the peak was recorded with a worst of 14.0 s. Later fixes to commands and receipts made seed 1 take 22.7 s, past its margin. Seeds 9 to 32 were then played on both builds:

| build | over that margin of 17 s | worst |
| --- | --- | --- |
| the one that was recorded | 5 of 24 | 26.2 s |
| the later one | 3 of 24 | 28.0 s |

So eight seeds had missed the tail, and the row was recorded again. Two more misses were recorded then. One node refills 37 entries a second on one seed, against 40.
And three commands a second take 5.09 s in the median, against a limit of 5 and 4.95 s in 2.0.0.
