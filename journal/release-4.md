# Release 4 beside the last release and the first version

**On 72 fresh incidents, calm commands are 8% quicker than at `65145115`, which is barely outside luck, and the cost is the same. Long fields are about twice as quick, and a neck no longer collapses.** The median incident takes 4.9 s where 4 is required. One never finishes in either build, and one went from 30 s to 89. The first version finishes 16 of the 72.

## Method

The incidents are the first 24 of `scenarios/make.py` on the seeds 440001 to 440003, on which nothing was tuned. Release builds took turns on 32 cores of an AMD EPYC that ran nothing else: `65145115` and `7fc86e6`, then the new one, three times, with a seed each time. The new one is `c8ff45be` as far as the program goes.

The simulator judged every delivery. So did an outside judge, which reads only the record, but it knows no zones and was not given the frames. **Neither found a wrong answer in any run,** and they agreed on which were unfinished. No run of this comparison timed out. The first version knows no targets, so its commands had none, which spares it all receipts. Its times are the outside judge's, whose median for the other two builds equals the simulator's.

[Performance](../docs/maintainers/performance.md) also has rows that were played later and not in turn, at `083252b7`: the large incidents, the zones, `idle`, `urgent-1`, `thousand-10`, `cut-long`, `quarter-restarts` and `power-cuts`. That build has `076ece45`, a rule on the air that acts after 20 s of asking in vain, and `3abb5cd8`, which changes a console's queue. It played 18 of the earlier runs again, among them the three worst incidents, and gave the same figures in each. That rule could act too soon, and `7b4f6910` narrowed it after all these runs. With it, `20068249` played 30 runs again, among them `power-cuts` and those three incidents, and no figure changed. The other later rows were not played again, so the large incidents may differ now. MPL and flooding played the steady loads and the peak at `56c0dba4`, and their other rows at `083252b7`.

The runs were started through the harness of `bench/`, in several batches, and their figures were gathered into `bench/figures.csv`. `bench/figures.py --measure` plays the same runs in one go, and has been tried only on a few small ones.

## Incidents

| 72 incidents | `7fc86e6` | `65145115` | release 4 | required |
| --- | --- | --- | --- | --- |
| unfinished | 56 | 1 | 1 | 0 |
| calm p99, median | never | 5.26 | 4.94 | 4 |
| in nine of ten | never | 14.9 | 12.1 | 8 |
| the three worst | never | 30, 87, never | **89**, 89, never | 20 |
| over 20 s | 67 | 6 | 4 | 0 |
| cost, median | 9.2 | 0.555 | 0.546 | |
| over 0.6 | 72 | 18 | 18 | |
| of the 50 on `disc` or `bursty` | 50 | 5 | 5 | 0 |
| p99 of confirmation, median | | 7.34 | 7.61 | |
| left a command unconfirmed | | 2 | 1 | 0 |

Ratios are geometric means of new to old, with 95% intervals. A pair with a "never" has no ratio.

| against `65145115` | median calm p99 | nine in ten | its ratio | ratio of cost |
| --- | --- | --- | --- | --- |
| seed 440001 | 6.64 to 5.30 | 14.0 to **15.6** | 0.89 (0.80 to 0.99) | 1.02 (0.98 to 1.07) |
| 440002 | 4.99 to 4.44 | 22.7 to 12.1 | 0.90 (0.74 to 1.10) | 1.00 (0.98 to 1.03) |
| 440003 | 4.54 to **5.17** | 12.0 to 9.5 | 0.97 (0.84 to 1.11) | 1.02 (1.00 to 1.04) |
| all | 5.26 to 4.94 | 14.9 to 12.1 | 0.918 (0.843 to 0.998) | 1.015 (0.997 to 1.033) |

Of 71 pairs, 24 are slower. Seven are slower by a quarter or more, and 16 are quicker by as much. 44 of 72 cost more. Confirmation's ratio is 0.96 (0.90 to 1.03).

Against the first version, on the incidents that it finished, the ratio of calm p99 is 0.15 (0.08 to 0.28), and that of the cost 0.50 (0.46 to 0.54). It was quicker in two: 4.78 s for 4.93, and 3.44 for 3.90.

### The worse runs

None is traced. The last three are slow in both builds.

| seed, incident | drawn | calm p99 | cost |
| --- | --- | --- | --- |
| 440002, 03 | 600 under hills, all consoles at a post, restarts | **30.0 to 88.7** | 0.62 to 0.68 |
| 440003, 17 | a lake of 1,000 under hills, a peak, failing consoles | **4.5 to 9.5** | 0.43 to 0.47 |
| 440002, 19 | a strip of 1,000, a peak | **7.5 to 12.1** | **0.51 to 0.63** |
| 440003, 09 | 600 scattered, a peak | **3.5 to 5.4** | 0.50 to 0.51 |
| 440003, 04 | a strip of 600 | **5.5 to 8.4** | 0.52 to 0.55 |
| 440003, 23 | a dense 600 on `bursty`, a peak | **4.2 to 6.2** | 0.35 to 0.39 |
| 440001, 03 | a strip of 250 on `sinr` | **4.1 to 5.7** | 1.05 to 1.07 |
| 440001, 13 | a strip of 1,000, a peak | 14.0 to 15.6 | **0.59 to 0.74** |
| 440001, 15 | a strip of 600 on `sinr`, a fire | never in both | **1.47 to 2.16** |
| 440003, 14 | 250 under hills, all consoles at a post, a cut | 87.4 to 88.8 | 0.93 to 1.03 |
| 440001, 09 | a dense strip of 600, a peak | 24.0 to 21.3 | 0.49 to 0.50 |

Both incidents of 89 s have every console at one post under hills, so trace that first. Both strips of 1,000 with a peak newly pass 0.6.

## Rows that ran in turn

Each cell has the three seeds. Three pairs tell little, so only a ratio whose interval lies beside 1 is bold.

| row | figure | `65145115` | release 4 | ratio | ratio of cost |
| --- | --- | --- | --- | --- | --- |
| `steady-1` | p99 | 4.53, 4.20, 4.31 | 4.56, 5.02, 4.81 | 1.10 (0.89 to 1.37) | 1.00 |
| `steady-3` | p99 | 3.77, 3.40, 4.44 | 3.18, 3.61, 3.14 | 0.86 (0.52 to 1.43) | **0.91** |
| `steady-10` | p99 | 1.82, 1.75, 1.79 | 1.76, 1.70, 1.79 | 0.98 (0.94 to 1.03) | **0.96** |
| `peak` | p99 | 3.92, 3.07, 5.34 | 2.80, 2.93, 2.93 | 0.72 (0.36 to 1.43) | 0.94 |
| `sinr-5` | p99 | 4.06, 3.26, 3.00 | 3.93, 3.21, 3.65 | 1.05 (0.77 to 1.44) | 0.99 |
| `line50-2` | p99 | 14.7, 13.8, 13.9 | 8.27, 7.61, 7.53 | **0.55 (0.53 to 0.58)** | 1.05 |
| `ring100-2` | p99 | 23.4, 21.0, 20.7 | 8.39, 12.9, 8.25 | **0.44 (0.22 to 0.90)** | 0.80 |
| `cut-at-peak` | catch-up | 12.9, 8.91, 7.36 | 12.9, 9.56, 7.69 | 1.04 (0.95 to 1.14) | 0.97 |
| `steady-60` | goodput | 38.0, 37.3, 31.6 | 39.0, 37.4, 34.8 | 1.04 (0.92 to 1.18) | 0.97 |
| `sinr-30` | goodput | 7.45, 7.80, 9.41 | 11.4, 9.90, 10.8 | 1.31 (0.91 to 1.88) | 0.93 |
| `hilltop-40` | goodput | 20.1, 19.9, 14.7 | 20.1, 20.2, 21.0 | 1.13 (0.69 to 1.87) | 1.35 |
| `neck-20` | goodput | 3.08, 0.80, 1.10 | 14.7, 19.3, 15.8 | **12 (1.5 to 92)** | **0.48** |

`steady-1` is slower on all three seeds, and `hilltop-40` dearer. `neck-20` is new, and kinder than [the strips that carried 8](overload-and-necks.md#necks): its chain is short, and joins two halves of an even field. The lines are drawn as before, but by `scenarios/make.py`, with other places and no targets.

The simulator took 27% longer over the incidents: 12,414 s for 9,802. Other runs shared those turns, and one turn waited for its host, so that is rough.

## Large incidents

Of 24, 22 finished and two were stopped after 13 minutes: a ring of 2,647 with a peak and a fire, and branches of 2,843 with 64 consoles. The aim for the median was 3 s and 0.12 s a hop. Eleven are within it, and the median one is 4% over. The slowest are towns of 1,878 after a power cut, at 99 s, and a line of 1,224 with 64 consoles and a change of shift, at 66 s. All cost 0.77 to 1.91. The older builds did not play them.

## Earlier figures

These stood in the manual until this release. [The comparison with 2.0.0](against-the-last-release.md) has the rest.

### Beside 3.0.0

`!` marks a target that at least one seed missed.

"Now" is commit `e33dd6c9`, and 3.0.0 is `1efd0f66`. `bench/run.py` played these rows and its first 18 incidents on the seeds 985001001 to 985001003.
Twelve of the 54 incidents are left out, since one build or both took over 160 s to simulate them. Those may well be the hardest.

| scenario | figure | 3.0.0 | now | cost of 3.0.0 | cost now |
| --- | --- | --- | --- | --- | --- |
| the median of 42 incidents | p99 of calm commands | 5.0 | !5.1 | 0.59 | 0.59 |
| the worst | p99 of calm commands | 22.6 | 18.1 | 1.60 | 1.60 |
| the median | p99 of confirmation | 7.3 | !7.0 |  |  |
| `steady-1` | p99 | 4.62 to 4.84 | !4.62 to 4.84 | 0.583 to 0.591 | 0.583 to 0.591 |
| `steady-3` | p99 | 3.45 to 4.32 | !3.45 to 4.32 | 0.585 to 0.623 | !0.585 to 0.623 |
| `steady-10` | p99 | 1.69 to 1.83 | !1.69 to 1.83 | 0.559 to 0.563 | 0.559 to 0.563 |
| `peak` | p99 | 3.23 to 3.79 | !3.23 to 3.79 | 0.482 to 0.512 | 0.482 to 0.512 |
| `targeted-3` | p99 of confirmation | 4.36 to 6.56 | !4.36 to 6.56 | 0.603 to 0.635 | !0.603 to 0.635 |
| `idle` | frames a node a second | 0.085 to 0.089 | 0.085 to 0.089 |  |  |
| `sinr-5` | p99 | 3.15 to 3.65 | !3.02 to 5.04 | 0.771 to 0.800 | !0.770 to 0.794 |
| `fades-3` | p99 | 6.70 to 7.81 | 6.70 to 7.81 | 0.712 to 0.763 | !0.712 to 0.763 |
| `console-dies` | stall | 1.58 to 2.10 | 1.58 to 2.10 | 0.569 to 0.573 | 0.569 to 0.573 |
| `cut-at-peak` | catch-up | 6.28 to 11.6 | !8.24 to 12.4 | 0.520 to 0.583 | 0.516 to 0.584 |
| `cut-at-peak` | bystanders' p99 | 5.66 to 10.4 | !5.83 to 13.4 |  |  |
| `heal-region` | bystanders' p99 | 4.77 to 11.7 | !4.74 to 11.4 | 0.566 to 0.594 | !0.569 to 0.602 |
| `blackout` | resume | 17.9 to 19.1 | 16.8 to 19.3 | 0.611 to 0.634 | !0.615 to 0.630 |
| `rolling` | p99 | 4.40 to 6.25 | 4.40 to 6.43 | 0.628 to 0.680 | !0.628 to 0.688 |
| `blast` | p99 | 7.64 to 9.46 | 7.64 to 9.46 | 0.593 to 0.629 | !0.593 to 0.629 |

Of the 42 incidents, 18 cost over 0.6, where 19 did.

### Large fields

Lines and rings are about four nodes wide, and 50 km is about 113 hops. The load begins two minutes after the first boot.

| field, commands a second | p99 | cost | required |
| --- | --- | --- | --- |
| 1,000 nodes with 64 consoles, 10 | !3.17 to 3.34 | 0.571 to 0.575 | 3, 0.6 |
| a line of 50 km, 2 | !8.0 to 15.1 | !0.67 to 0.80 | 7, 0.7 |
| a line of 50 km, 10 | !9.1 to 12.9 | 0.50 to 0.59 | 11 |
| a ring of 100 km, 2 | !10.2 to 13.7 | !0.95 to 0.97 | 8, 0.7 |
| a line of 100 km, 2 | !9.9 to 19.2 | !0.85 to 1.25 | 14, 0.8 |

The first row is of `6f78cffa`, and the others of `d17eff04`. [At 3,000 nodes](where-the-time-goes-on-a-line.md) commands take longer still.

### Others

- At `21f66808`, `emberline swarm --first 4000000000 --seeds 10000` found no loss and no wrong answer. Three seeds had not recovered 180 s after the last fault.
- By `bench/run.py scaling` at `b7b38d26`, at 10 commands a second, p99 grew from 1.4 s on 100 nodes to 3.6 s on 3,000, and the cost fell from 0.61 to 0.52.
- The manual keeps figures of real processes (`023d0cda`), revocation (`69ae0c0c` with the change of `3476736e`), three days (`6daef13`), compression (`cb2b3d7f`, seeds 7201 to 7203) and the page (`c203904b`).
