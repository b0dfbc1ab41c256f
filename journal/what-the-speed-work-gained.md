# What the speed work gained

Lanes, the new wait for collections, receipts from hop to hop and the changes at moderate load were each tuned on a few seeds. This is all of them together, on seeds that none had seen.
**At one command a second, an even field is over a third quicker. By the median ratio, an incident confirms 28% sooner and delivers 14% sooner, at the same cost.** Nine in ten and the worst hardly moved, and a third still cost over 0.6.

## Method

`f9a8c1f7` and `696bc1b0` ran in turn, three times, as release builds on a 32-core machine that ran nothing else. Each repeat had a fresh seed, the same for both, and nothing was played again:

```sh
bench/run.py $(seq -f incident-%02g 1 14) steady-1 steady-3 steady-10 peak urgent-1 targeted-3 idle \
    --seeds 9511 --baselines none    # then 9512 and 9513
```

Cells read `f9a8c1f7` → `696bc1b0`. Times are seconds, and are each run's p99 unless named otherwise. Bold is clearly worse, by the margins of `bench/compare.py`: 5% of cost, or a quarter of a time.

The gain includes that of [settling in full](cost-of-the-cures.md#the-cause-fields-stopped-settling), which came between the two commits. Later mends are not in it; some changed the price of a source's watermarks.
These are other incidents than those of [the last measurement](cost-of-the-cures.md), so compare the two builds here, and not the two pages.

## Incidents

Neither build gave a wrong answer, left a node behind or left a command unconfirmed.

| | all 42 | seed 9511 | 9512 | 9513 | required |
| --- | --- | --- | --- | --- | --- |
| calm commands, median | 6.44 → 5.76 | 5.82 → 5.54 | 6.97 → 6.32 | 6.77 → 5.79 | 4 |
| nine in ten | 13.93 → 13.53 | 13.93 → 14.57 | 13.28 → 11.08 | 13.96 → 16.58 | 10 |
| the worst | 178.38 → 178.86 | 32.82 → 16.42 | 20.03 → 11.92 | 178.38 → 178.86 | 30 |
| the median command, median | 3.52 → 2.79 | 3.13 → 2.54 | 3.39 → 2.69 | 4.21 → 2.97 |  |
| confirmation, median | 12.62 → 7.98 | 13.68 → 8.18 | 11.37 → 7.51 | 12.13 → 8.04 | 8 |
| nine in ten | 27.41 → 24.34 | 34.42 → 24.34 | 26.57 → 24.36 | 16.47 → 18.76 |  |
| the worst | 65.72 → 37.63 | 65.72 → 27.58 | 40.05 → 33.41 | 41.45 → 37.63 |  |
| cost, median | 0.559 → 0.561 | 0.577 → 0.603 | 0.530 → 0.525 | 0.559 → 0.554 |  |
| cost over 0.6 | 15 → 14 | 6 → 8 | 5 → 4 | 4 → 2 | 0 |
| of those, on `disc` or `bursty` | 6 → 5 | 2 → 3 | 3 → 2 | 1 → 0 |  |

Confirmation meets its 8 s by a hair, and two of the three seeds miss it. Of the 42, 28 have the radio `disc` or `bursty`.

| incident by incident | median ratio | worse in | clearly worse | clearly better |
| --- | --- | --- | --- | --- |
| calm commands | 0.86 | 12 | 4 | 13 |
| the median command | 0.80 | 1 | 1 | 21 |
| confirmation | 0.72 | 6 | 1 | 27 |
| cost | 0.99 | 20 | 6 | 13 |

| medians by radio | incidents | calm | confirmation | cost |
| --- | --- | --- | --- | --- |
| `disc` | 17 | 5.56 → 4.67 | 10.92 → 7.27 | 0.522 → 0.535 |
| `bursty` | 11 | 7.90 → 6.93 | 11.81 → 7.75 | 0.591 → 0.570 |
| `hilltop` | 10 | 8.13 → 7.39 | 15.70 → 9.77 | 0.602 → 0.597 |
| `sinr` | 4 | 4.21 → 4.26 | 11.18 → 13.30 | 1.089 → 1.049 |

## The standard rows

| | seed 9511 | 9512 | 9513 | required |
| --- | --- | --- | --- | --- |
| `steady-1` | 7.83 → 5.07 | 7.39 → 4.41 | 8.12 → 4.68 | 4 |
| cost | 0.551 → **0.592** | 0.552 → **0.587** | 0.587 → 0.567 | 0.6 |
| `steady-3` | 4.88 → 3.39 | 4.70 → 3.32 | 4.52 → 4.11 | 3 |
| cost | 0.505 → **0.540** | 0.516 → 0.538 | 0.511 → 0.532 | 0.6 |
| `steady-10` | 2.17 → 1.77 | 1.98 → 1.70 | 2.08 → 1.88 | 1.8 |
| cost | 0.518 → **0.559** | 0.519 → **0.562** | 0.523 → **0.563** | 0.6 |
| `peak` | 3.53 → 3.30 | 3.90 → 2.88 | 3.71 → 3.64 | 3.5 |
| cost | 0.467 → 0.470 | 0.470 → 0.469 | 0.480 → 0.472 | 0.6 |
| `urgent-1` | 7.72 → 5.79 | 7.73 → 4.73 | 7.58 → 4.81 |  |
| urgent commands | 4.72 → 2.47 | 5.29 → 4.64 | 3.33 → 2.75 | 3 |
| cost | 0.550 → **0.580** | 0.540 → **0.590** | 0.551 → **0.581** | 0.6 |
| `targeted-3` | 6.77 → 4.39 | 5.68 → 3.63 | 6.87 → 3.50 |  |
| confirmation | 7.06 → 4.09 | 5.70 → 3.70 | 6.83 → 3.55 | 6 |
| cost | 0.543 → 0.553 | 0.531 → **0.575** | 0.545 → 0.552 | 0.6 |
| `idle` | 2.75 → 2.33 | 3.28 → 2.36 | 2.75 → 2.27 | 3 |
| cost | 4.296 → 4.477 | 3.116 → **3.355** | 5.441 → 4.867 |  |
| frames a node a second | 0.085 → 0.088 | 0.090 → 0.103 | 0.094 → 0.083 | 0.1 |

Every time is better on every seed. `steady-1` and `steady-3` still miss on all three, and `steady-10`, `peak` and urgent commands on one each.

## What got worse

None of these is traced, and each incident is one run.

- **The steady rows spend their slack.** `steady-10` costs 8% more, and `steady-3` 4 to 7%. `steady-1` reaches 0.592.
- **Four incidents deliver clearly later,** and three of them have hilltops: 02 of 9511, 06 of 9512 and 08 of 9513. The last is the only incident whose median command is slower, 7.6 → 10.7. The fourth is 03 of 9511, with a fire.
- **One confirms twice as late:** 13 of 9511, also under hilltops. All four with `sinr` confirm 10 to 23% later.
- **Six cost over 5% more.** The two small fields with hilltops of 9511 cost a fifth more. Incidents 01 and 10 of that seed now just pass 0.6, while three others fell below it.
- **The simulator takes more CPU:** 1,462 → 1,705 s, 1,602 → 2,145 s and 1,882 → 2,158 s for the three repeats. Whether a real node does was not measured.
- **The worst incident is unchanged,** at three minutes: a scattered field with `sinr` and a cut.

Of the 21 incidents with a catch-up, six took over 5 s, and now three do.

## Every incident

| seed, incident | drawn | calm | confirmation | cost | slowest catch-up |
| --- | --- | --- | --- | --- | --- |
| 9511, 01 | lines250, hilltop, about200-peak, calm | 8.28 → 7.35 | 12.28 → 6.95 | 0.500 → **0.602** |  |
| 9511, 02 | planned250, hilltop, short-peak, burn | 5.62 → **8.18** | 27.41 → 8.34 | 0.430 → **0.511** |  |
| 9511, 03 | scatter600, disc, about200-peak, burn | 5.84 → **8.07** | 13.65 → 7.61 | 0.562 → 0.563 |  |
| 9511, 04 | strip600, bursty, about200-peak, blackout | 13.93 → 13.53 | 34.42 → 17.68 | 0.955 → 0.808 | 0.0 → 3.2 |
| 9511, 05 | strip600, disc, about200-peak, blackout | 32.82 → 16.42 | 65.72 → 20.33 | 0.707 → 0.614 | 8.0 → 0.0 |
| 9511, 06 | lines600, disc, mixed-peak, cut | 4.56 → 3.76 | 10.13 → 4.91 | 0.500 → **0.548** | 0.0 → 0.0 |
| 9511, 07 | planned600, disc, short, blackout | 4.37 → 3.78 | 20.19 → 19.95 | 0.520 → 0.539 | 9.2 → 6.9 |
| 9511, 08 | planned600, bursty, about200, calm | 6.41 → 4.91 | 9.58 → 5.63 | 0.544 → 0.570 |  |
| 9511, 09 | scatter600, bursty, mixed-peak, burn | 12.82 → 14.57 | 13.60 → 11.34 | 0.472 → 0.449 |  |
| 9511, 10 | scatter600, bursty, mixed, calm | 5.22 → 5.32 | 7.19 → 5.53 | 0.591 → 0.604 |  |
| 9511, 11 | planned600, sinr, short, calm | 3.16 → 3.69 | 5.65 → 6.73 | 0.961 → 0.945 |  |
| 9511, 12 | planned600, hilltop, mixed, consoles | 5.81 → 5.09 | 15.75 → 8.01 | 0.630 → 0.644 | 6.8 → 7.0 |
| 9511, 13 | lake600, hilltop, about200, calm | 7.98 → 5.77 | 13.71 → **27.58** | 0.659 → 0.686 |  |
| 9511, 14 | scatter600, sinr, short, blackout | 4.35 → 3.85 | 21.06 → 24.34 | 1.221 → 1.170 | 0.0 → 4.7 |
| 9512, 01 | lines1000, hilltop, about200, blackout | 6.05 → 7.22 | 26.57 → 24.36 | 0.878 → 0.772 | 9.4 → 0.0 |
| 9512, 02 | lake600, disc, about200, consoles | 5.53 → 3.06 | 10.86 → 6.63 | 0.541 → 0.484 |  |
| 9512, 03 | scatter600, bursty, mixed, calm | 8.82 → 7.23 | 7.61 → 6.88 | 0.509 → 0.505 |  |
| 9512, 04 | strip600, disc, short, calm | 5.56 → 4.67 | 9.40 → 7.27 | 0.490 → 0.514 |  |
| 9512, 05 | lines600, bursty, short, calm | 4.15 → 3.10 | 4.56 → 4.79 | 0.480 → **0.511** |  |
| 9512, 06 | lake1000, hilltop, mixed, restart | 8.80 → **11.08** | 13.87 → 12.25 | 0.879 → 0.785 | 2.8 → 3.7 |
| 9512, 07 | lines600, disc, short-peak, calm | 5.33 → 4.32 | 6.20 → 5.60 | 0.443 → **0.475** |  |
| 9512, 08 | lake1000, disc, about200, burn | 13.28 → 11.92 | 40.05 → 33.41 | 0.678 → 0.578 |  |
| 9512, 09 | strip250, bursty, about200, restart | 9.14 → 8.96 | 12.92 → 9.46 | 0.806 → 0.653 | 1.3 → 0.0 |
| 9512, 10 | strip600, bursty, about200, calm | 10.78 → 7.86 | 16.09 → 7.96 | 0.749 → 0.640 |  |
| 9512, 11 | planned600, disc, about200-peak, calm | 5.80 → 4.86 | 10.92 → 4.94 | 0.468 → 0.457 |  |
| 9512, 12 | scatter600, hilltop, about200, cut | 20.03 → 5.72 | 23.74 → 9.64 | 0.520 → 0.507 | 0.0 → 0.0 |
| 9512, 13 | lake600, bursty, about200-peak, restart | 7.90 → 6.93 | 11.81 → 7.75 | 0.567 → 0.563 | 2.0 → 0.0 |
| 9512, 14 | planned600, disc, short-peak, cut | 4.21 → 3.10 | 5.81 → 4.22 | 0.506 → **0.536** | 0.2 → 0.3 |
| 9513, 01 | lake600, bursty, about200, restart | 7.65 → 5.75 | 12.32 → 7.72 | 0.627 → 0.533 | 2.8 → 1.7 |
| 9513, 02 | scatter1000, disc, about200-peak, cut | 7.76 → 4.96 | 13.90 → 8.08 | 0.563 → 0.535 | 0.8 → 0.0 |
| 9513, 03 | scatter1000, disc, about200, consoles | 5.23 → 3.52 | 11.95 → 8.41 | 0.516 → 0.525 | 0.7 → 0.4 |
| 9513, 04 | scatter600, sinr, about200, cut | 178.38 → 178.86 | 15.21 → 18.76 | 1.216 → 1.153 | 131.7 → 129.4 |
| 9513, 05 | lines250, hilltop, about200, calm | 7.28 → 8.62 | 10.52 → 9.90 | 0.590 → 0.592 |  |
| 9513, 06 | lake250, disc, about200-peak, blackout | 5.92 → 6.00 | 16.47 → 13.08 | 0.556 → 0.530 | 6.8 → 0.0 |
| 9513, 07 | lines600, bursty, about200, restart | 6.46 → 5.85 | 10.84 → 8.29 | 0.597 → 0.579 | 0.0 → 0.0 |
| 9513, 08 | planned1000, hilltop, about200-peak, blackout | 10.88 → **16.58** | 41.45 → 37.63 | 0.548 → 0.560 | 0.0 → 0.0 |
| 9513, 09 | planned600, disc, about200-peak, calm | 6.66 → 5.34 | 10.69 → 6.01 | 0.537 → 0.557 |  |
| 9513, 10 | scatter600, disc, about200-peak, calm | 6.87 → 5.82 | 14.56 → 7.60 | 0.512 → 0.531 |  |
| 9513, 11 | lake600, sinr, short, calm | 4.06 → 4.68 | 7.14 → 7.84 | 0.920 → 0.910 |  |
| 9513, 12 | planned1000, disc, about200-peak, consoles | 4.45 → 3.22 | 10.78 → 7.04 | 0.551 → 0.551 | 1.0 → 1.2 |
| 9513, 13 | lines600, disc, about200, cut | 5.33 → 4.48 | 8.10 → 5.09 | 0.522 → 0.535 | 1.6 → 1.3 |
| 9513, 14 | planned600, hilltop, about200-peak, calm | 13.96 → 7.44 | 15.64 → 8.00 | 0.614 → 0.565 |  |
