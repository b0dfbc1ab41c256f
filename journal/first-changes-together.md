# Slack, batons, waves and necks together

[Slack](slack.md), [batons](batons.md), [zones' waves](zone-waves.md) and the rules for [weak links and necks](overload-and-necks.md) were each measured alone. This is `d3f44dac` against `bd934f65`, which has them all, in pairs on an otherwise idle machine. Ratios are geometric means of new to old, with 95% intervals.

**Ordinary incidents gained 7% at the same cost. Two rows lost, and neither loss is traced or mended.**

| seeds 930001 to 3, 930101 to 3 and 930201 to 3 | median p99, s | ratio | worst pair | ratio of cost |
| --- | --- | --- | --- | --- |
| `steady-1` | 4.63 to 4.94 | **1.05 (1.02 to 1.08)** | 4.46 to 4.94 | 1.01 |
| `steady-3` | 3.80 to 3.58 | 0.92 (0.82 to 1.04) | 3.39 to 3.86 | 0.99 |
| `steady-10` | 1.83 to 1.82 | 0.98 (0.93 to 1.03) | 1.69 to 1.84 | 0.96 (0.95 to 0.97) |
| `sinr-5` | 3.36 to 3.38 | 0.89 (0.69 to 1.14) | 3.58 to 4.19 | 1.00 |
| `peak` | 3.28 to 3.35 | 0.98 (0.92 to 1.04) | 3.09 to 3.42 | **1.09 (1.07 to 1.11)** |

The incidents are the first 17 of seeds 930000, 930100 and 930200. Both builds finished 41 of the 51 within 191 s of the clock, with no wrong answer.

| 41 incidents | before | after |
| --- | --- | --- |
| median calm p99 | 5.20 s | 4.92 s; the ratio is 0.934 (0.886 to 0.986), and 12 pairs were worse |
| in nine of ten | 8.44 s | 7.74 s |
| median cost | 0.569 | 0.562; the ratio is 1.000 (0.990 to 1.011) |
| over 0.6, of 31 on `disc` or `bursty` | 7 | 8 |
| the worst pair, 930000/01, with hills and a power cut | 50.9 s | **90.0 s** |

The ten that are left out may flatter these figures, and include every field of 1,000 nodes. Four ran out of time in both builds, two in the old one, and four in the new one, during a turn in which the host was busier.
