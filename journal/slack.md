# Slack, leaks, and one account

This follows [where-the-time-goes.md](where-the-time-goes.md) and [one-account.md](one-account.md). Figures are the calm p99 and the cost, all simulated. Incidents are drawn on `disc` or `bursty` with up to 600 nodes, and each variant starts from the same warm-up. A ratio is a geometric mean of pairs, with its 95% interval. The switches and the trace are in `82007965`, as a patch to `d3f44dac`. The pairs were played with those, not with the code that landed.

**The core lost 507 lines, and the usual incident is hardly quicker.** On 45 fresh incidents, p99 is 0.965 times what it was (0.93 to 1.00), at the same cost. The aims of 4 s and of none over 0.6 are missed.

| | before | after | aim |
| --- | --- | --- | --- |
| 45 incidents: the median p99 | 4.90 s | 4.67 s | 4 s |
| nine in ten | 7.7 s | **8.3 s** | 8 s |
| the median cost, and how many pass 0.6 | 0.546, 6 | 0.545, 5 | none |
| `fades-3`, one seed | 8.4 s, 0.772 | 5.4 s, 0.683 | 0.6 |
| `rolling`, one seed | 4.9 s, 0.634 | 4.7 s, 0.614 | 0.6 |
| `targeted-3`, one seed | not run | 4.3 s, 0.613 | 0.6 |
| `steady-1`, three seeds | 4.4 to 4.9 s, 0.585 to 0.594 | **4.7 to 4.9 s**, 0.573 to 0.585 | 4.3 s |
| `steady-3`, four seeds each, not the same | 3.3 to 4.1 s, 0.556 to 0.585 | 3.6 to 4.2 s, 0.569 to 0.581 | 3.2 s |
| `steady-10`, three seeds | 1.63 to 1.72 s, 0.547 to 0.561 | 1.67 to 1.79 s, 0.525 to 0.536 | 1.7 s |
| a console's death on 156 nodes at three a second: the stall, on 24 seeds | 6.1 s | 3.5 s | 4 s |

The first 18 of the 45 gave 0.93, and the other 27 gave 0.99, so the gain may be mostly luck. The worst pairs are two strips with faults: 5.9 to 9.5 s, and 6.4 to 7.7 s. Neither was traced. The rows of `steady-1` and of the death had the later bands below, which were then taken back.

## What stayed

**One account** (`e180eac9`). Without the counted account, and with the wait capped at 1.15 times the usual, 15 incidents gave 1.03 (0.90 to 1.17) in time and 1.005 in cost. But one `steady-1` of three cost 0.618, probably because its last voter read savings that the mesh did not have. So the wait now ignores the first four frames either way. Seven runs of `steady-1` with such a margin cost 0.562 to 0.585.

**A reserve** (`5fee274b`). Busy spells spent 0.25 to 0.35 on haste, to bring to 1.8 s what never set an incident's p99. Watermarks now start at a price of 8, for 3.1, which halves with each 24 frames saved. On those 15 incidents that gave 0.92 (0.82 to 1.03) in time, and 1.02 in cost: the rich fields spend more, at 4 to 6 a second. A first price of 16 gave nothing more, and took `steady-10` to 1.8 to 2.1 s. Meshes of 30 and 100 nodes were as quick as before.

**The wait answers only for its own debt** (`5fee274b`). A debt of 25 frames held the wait at 5 to 6 s, which saves about 2 frames in 45 s. A busy spell saves 15. Now the debt that counts grows by 0.04 a message, from the last busy spell on. It was not paired alone. In `fades-3`, a wait that ignores all debt gave 4.3 s at 0.708, and this rule 5.4 s at 0.683.

**Only neighbours are witnesses** (`2ef92cfc`). In `fades-3`, 20 of 21 reports came from nodes at the supposed rim of a cut, and all were false. Reports and challenges cost 0.13 there, and now 0.02. In a calm field of 250, challenges had cost 0.024. The plan was to pause after a denial. But those far witnesses had never helped a cut's bystanders, so they went instead. Three seeds each, with them and without:

| | stall, s | bystanders' p99, s |
| --- | --- | --- |
| `heal-region` | 2.0, 3.4, 1.8 to 1.7, 2.1, 1.8 | 3.7, 8.0, 3.2 to 3.5, **11.1**, 3.0 |
| `cut-at-peak` | 4.2, 4.2, 2.3 to **5.5**, 3.6, 2.2 | 10.9, 5.2, 8.2 to **12.8, 6.1, 8.9** |
| `blast` | 4.6, 5.9, 8.4 to 4.2, 4.1, 8.2 | 6.5, 7.1, 12.2 to 6.3, 7.4, 9.8 |

## What lost

**Collections at every load, with no haste.** Unicasts ran on a beat of 0.7 s beside the riding, up to 14 a second. Haste costs 1.4 frames a node a second and collections 0.6, so this looked sure to win. One run each, of bursts at 4, 8 and 2 a second:

| | p99, cost | a message reaches 95% |
| --- | --- | --- |
| as it is | 3.6 s, 0.602 | 1.0 to 1.4 s |
| no haste | 5.0 s, 0.585 | 1.3 to 1.8 s |
| haste only by forwarders, consoles and voters, at its dearest | 4.3 s, 0.623 | 1.3 to 1.8 s |

The hurried frames carry symbols too, so without them the data is slower. And in busy air a collection takes 2 to 3 s, not 0.8.

**Later bands** (`ac2aaea5`, taken back by `c47784bf`). At three a second a chance cluster starts the riding, and it ends only below 2.55. Riding from 5.4 and until 3.6 cures that, and is a true trade-off:

| | today's bands | later bands |
| --- | --- | --- |
| `steady-3` | 3.6 to 4.2 s, 0.57 to 0.58 | 3.2 to 3.8 s, 0.535 to 0.56 |
| `targeted-3` | 4.3 s, 0.613 | 3.6 s, 0.561 |
| 27 incidents | | 1.04 (1.00 to 1.08) in time, 1.005 in cost |

Riding from 6.5 gave `steady-3` 3.2 to 3.6 s at 0.51 to 0.53, and incidents 1.10 (0.99 to 1.23). From 8, with a quicker second vote and a shorter least wait, they gave 1.10 too. Incidents are the main job, so the bands went back. **No rule for bursts without a mode was found.**

**Twice the patience with silent forwarders.** In `fades-3` first frames fell by 0.05, and all else rose by as much.

**A small refill's servers count each overheard symbol nearly twice.** Refills in `rolling` cost 0.028 for 0.030. One node's catch-up was the same to the microsecond, so the switch may seldom have applied. That leak is still open.

## The vote is not what is lost

Of 615 votes in calm collections, six vanished on the way. In some of those, another frame's carrier had passed for the acknowledgement. The others took 0.33 s in the median, and 0.61 s at the 97th percentile. Gathering the clocks took 0.34 and 0.94 s. While watermarks ride, one vote in fifteen vanishes.

So the 1.7 s that slow commands were thought to spend in their vote are mostly a second wait: the first vote had left them out, or the riding had begun, in which votes need 1.3 to 1.5 s at five a second.

## What stands in the way

- **Three to six a second, in bursts.** Riding costs 0.6 to 0.7 there for 3.5 s, or 0.55 for 4.7 s. A third of all phases are such. Bands that move with the balance might give both gains of the table above, and were not tried.
- **One a second before any busy spell** takes 4.4 to 4.9 s, of which the promise demands 3.1 s of waiting. A dense field could afford 1 to 1.6 s, but its savings show too late. Its neighbours' number would tell at once.
- **A power cut** cost one field 70 frames a node: 38 in notices, while the voters found a view, and 15 in hellos. Of the first 15 incidents five passed 0.6, and three of those had a power cut.
- **A lone flood dies beside its console,** twice in a dozen traced incidents. The hub then asks neighbours that lack it too, and the order stands for 3 s.
- **Strips** take 3 to 4 s in the median at ten a second, since a majority of voters spans 20 hops.
- **Admission** or a peak set the worst figures of incidents with no fault, 11 to 23 s: incident 01 of seed 6101, and 18 of seed 5101.
- Repeated roll calls did not show in the one traced incident with crashing consoles, whose notices cost 0.008. They were left alone.
