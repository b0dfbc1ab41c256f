# What plans and quick views gained

[Planned slots](slot-planner.md), [lifelines](lifelines.md), [borrowed slots](borrowed-slots.md), [quicker changes of view](absent-consoles.md) and [refill streams](refill-streams.md) are measured here together, on fresh seeds, with all else that changed between two commits.
**A dead console's stall falls by half on two seeds and a third on the other, and scattered fields on `sinr` are much quicker. The median incident hardly moved,** and as many incidents are clearly slower (10) as clearly quicker (9). Most required figures are missed.

## Method

`6f80804c` and `57ab73f0` ran in turn, three times, as release builds on a 32-core machine that ran nothing else. Each repeat had a fresh seed, the same for both, and nothing was played again:

```sh
bench/run.py $(seq -f incident-%02g 1 16) steady-1 steady-3 steady-10 peak urgent-1 targeted-3 idle \
    steady-60 sinr-5 sinr-30 console-dies cut-at-peak blackout \
    --seeds 9611 --baselines none    # then 9612 and 9613
```

Cells read `6f80804c` → `57ab73f0`. Times are seconds, and are each run's p99 unless named otherwise. Bold is clearly worse: by a quarter of a time, or by 5% of cost, frames or goodput.

**Later commits are not measured.** Among them, `527140fd` stops planning fields with weak links or a hill, and `b9957767` changes lifelines. So the `sinr` and `hilltop` figures here are those of a build that could still plan such fields.

Each run was judged by the simulator's own checker, and none was on real processes. The required figures are for 80 incidents, and this is 48.
`hilltop-40` is no row of `bench/run.py`. It was not run, nor were `heal-region`, `quarter-restarts`, `churn`, `cut-long`, `power-cuts` or a console's death at light load.
These are other incidents than those of [the last measurement](what-the-speed-work-gained.md), so compare the two builds here, and not the two pages.

## Incidents

In no run, here or in the standard rows, did either build give a wrong answer, leave a node behind or leave a command unconfirmed.

|  | all 48 | seed 9611 | 9612 | 9613 | required |
| --- | --- | --- | --- | --- | --- |
| calm commands, median | 6.48 → 6.36 | 6.13 → 6.22 | 5.24 → 5.94 | 6.89 → 7.32 | 4 |
| nine in ten | 20.11 → 17.98 | 21.54 → 8.20 | 18.20 → 23.58 | 35.03 → 34.98 | 7 |
| the worst | 128.41 → 49.97 | 50.86 → 13.83 | 20.11 → 45.51 | 128.41 → 49.97 | 30 |
| the median command, median | 3.02 → 2.77 | 2.51 → 2.45 | 2.92 → 2.67 | 3.39 → 4.33 |  |
| confirmation, median | 7.98 → 7.83 | 7.47 → 7.59 | 8.27 → 8.25 | 8.14 → 8.38 | 5.5 |
| cost, median | 0.558 → 0.556 | 0.557 → 0.554 | 0.540 → 0.529 | 0.577 → 0.580 |  |
| cost over 0.6 | 14 → 14 | 5 → 4 | 5 → 4 | 4 → 6 |  |
| of those, on `disc` or `bursty` | 3 → 3 | 0 → 0 | 2 → 1 | 1 → 2 | 0 |
| worst catch-up after a cut or restarts | 4.66 → 5.32 | 4.66 → 5.32 | 2.90 → 1.73 | 4.37 → 3.09 | 5, or 1.3 times the floor |
| worst catch-up after any fault | 55.70 → 16.24 | 4.66 → 5.32 | 9.34 → 16.13 | 55.70 → 16.24 |  |

| incident by incident | median ratio | worse in | clearly worse | clearly better |
| --- | --- | --- | --- | --- |
| calm commands | 0.97 | 21 | 10 | 9 |
| the median command | 0.94 | 13 | 6 | 4 |
| confirmation | 0.98 | 19 | 6 | 7 |
| cost | 1.00 | 23 | 6 | 5 |

| medians by radio | incidents | calm | confirmation | cost |
| --- | --- | --- | --- | --- |
| `disc` | 19 | 4.99 → 4.91 | 6.49 → 6.25 | 0.540 → 0.546 |
| `bursty` | 13 | 6.74 → 6.25 | 7.01 → 7.34 | 0.522 → 0.519 |
| `hilltop` | 8 | 9.29 → 11.20 | 12.27 → 15.99 | 0.603 → 0.556 |
| `sinr` | 8 | 18.62 → 9.93 | 25.52 → 19.12 | 1.015 → 1.038 |

The three scattered fields on `sinr` have a median of 50.86 → 15.90, where 5 is required. Their worst is 128.41 → 17.98, within the required 20.

## The standard rows

The last column is for `57ab73f0`.

|  | seed 9611 | 9612 | 9613 | required | seeds that meet it |
| --- | --- | --- | --- | --- | --- |
| `steady-1` | 4.65 → 4.90 | 5.59 → 5.29 | 4.34 → 5.05 | 3.7 | 0 |
| cost | 0.577 → 0.577 | 0.600 → 0.597 | 0.578 → 0.585 | 0.6 | 3 |
| `steady-3` | 3.19 → 3.80 | 3.16 → 3.03 | 2.93 → 3.26 | 2.8 | 0 |
| cost | 0.538 → 0.523 | 0.554 → 0.541 | 0.518 → 0.533 | 0.6 | 3 |
| `steady-10` | 1.86 → 1.88 | 2.26 → 1.70 | 1.87 → 1.65 | 1.7 | 1, and 1 on the line |
| cost | 0.560 → 0.561 | 0.557 → 0.558 | 0.547 → 0.554 | 0.6 | 3 |
| `peak` | 3.01 → **3.84** | 3.43 → 3.09 | 3.24 → 3.09 | 2.7 | 0 |
| cost | 0.473 → 0.469 | 0.461 → 0.435 | 0.476 → 0.474 | 0.6 | 3 |
| `urgent-1` | 4.91 → 5.18 | 4.65 → 4.34 | 4.54 → 4.81 |  |  |
| urgent commands | 3.89 → 2.20 | 2.46 → 2.59 | 2.29 → **3.84** | 2.5 | 1 |
| cost | 0.575 → 0.576 | 0.592 → 0.587 | 0.577 → 0.586 | 0.6 | 3 |
| `targeted-3` | 3.56 → 3.72 | 3.42 → 3.57 | 3.57 → 3.40 |  |  |
| confirmation | 4.15 → 3.64 | 3.47 → 3.82 | 3.69 → 3.42 | 4 | 3 |
| cost | 0.573 → 0.549 | 0.577 → 0.555 | 0.561 → 0.542 | 0.6 | 3 |
| `idle` | 2.23 → 2.25 | 2.27 → 2.76 | 2.21 → 2.44 | 2 | 0 |
| frames a node a second | 0.088 → **0.101** | 0.092 → **0.098** | 0.089 → **0.102** | 0.1 | 1 |
| cost | 3.479 → **3.950** | 3.770 → **3.975** | 4.505 → **5.143** |  |  |
| `steady-60` | 92.14 → 77.20 | 96.71 → 98.56 | 90.65 → 80.06 |  |  |
| goodput | 33.72 → 38.15 | 31.25 → **28.62** | 32.21 → 36.59 | 40 | 0 |
| cost | 0.275 → 0.234 | 0.288 → 0.271 | 0.277 → 0.243 | 0.6 | 3 |
| `sinr-5` | 4.84 → 3.71 | 3.29 → 3.17 | 3.12 → 3.58 | 3 | 0 |
| cost | 0.738 → 0.739 | 0.788 → 0.783 | 0.800 → 0.783 | 0.66 | 0 |
| `sinr-30` | 117.96 → **163.46** | 121.34 → 122.63 | 148.44 → 131.13 |  |  |
| goodput | 9.83 → **4.10** | 11.00 → 10.93 | 7.66 → 9.11 | 16 | 0 |
| cost | 0.450 → **0.626** | 0.463 → **0.494** | 0.529 → **0.569** |  |  |
| `console-dies` | 4.62 → 3.45 | 5.26 → 3.52 | 4.74 → 4.28 |  |  |
| stall | 3.62 → 1.84 | 4.11 → 1.76 | 3.67 → 2.38 | 2.2 | 2 |
| cost | 0.568 → 0.568 | 0.571 → 0.568 | 0.568 → 0.567 | 0.6 | 3 |
| `cut-at-peak` | 19.43 → 24.13 | 15.91 → 18.89 | 24.94 → 20.81 |  |  |
| catch-up | 9.00 → 9.90 | 10.05 → 8.20 | 11.03 → 7.44 | 6 | 0 |
| bystanders | 15.47 → 8.86 | 10.57 → 10.08 | 20.76 → 20.81 | 6 | 0 |
| cost | 0.584 → 0.549 | 0.547 → 0.503 | 0.565 → 0.561 | 0.6 | 3 |
| `blackout` | 20.09 → 18.67 | 18.13 → 16.72 | 18.92 → 16.58 |  |  |
| resume | 20.83 → 19.21 | 19.71 → 18.17 | 20.40 → 18.07 | 20 | 3 |
| cost | 0.602 → 0.601 | 0.613 → 0.596 | 0.601 → 0.591 | 0.6 | 2 |

Of the required times, only `targeted-3`'s confirmation and `blackout`'s resume hold on all three seeds, and `blackout` costs just over 0.6 on one.

## What got worse

None of these is traced, and each is one run.

- **Three incidents newly take over 30 s.** Two have hilltops and a fire: 16 of 9612 (11.86 → 45.51) and 03 of 9613 (5.51 → 34.98). The third is 04 of 9613, with `sinr` and a cut (9.91 → 49.97).
- **`sinr-30` carries under half as much on one seed,** 9.83 → 4.10, and costs more on all three.
- **Two incidents on `disc` are much worse.** After a power cut, 16 of 9613 takes twice as long and costs 0.537 → 0.906. With failing consoles, 11 of 9612 confirms in 7.97 → 25.82 and catches up in 7.93 → 16.13.
- **`steady-60` loses 8% on one seed,** and gains 13 to 14% on the others.
- **An idle field sends 7 to 15% more frames,** and now passes its bound of 0.1 on two seeds.
- `peak` and urgent commands are each clearly slower on one seed.

## The simulator's time

| seconds for the 29 rows | seed 9611 | 9612 | 9613 | median |
| --- | --- | --- | --- | --- |
| CPU | 4,178 → 3,386 | 4,016 → 4,772 | 4,023 → 3,654 | 4,023 → 3,654 |
| wall | 331 → 266 | 269 → 314 | 278 → 271 | 278 → 271 |
| waiting for the host's CPUs | 108 → 0 | 30 → 28 | 57 → 0 |  |

This shows no gain. The new build took less only where the old one met a busier host, and 19% more CPU where the two waited alike.

## Every incident

| seed, incident | drawn | calm | median command | confirmation | cost | slowest catch-up |
| --- | --- | --- | --- | --- | --- | --- |
| 9611, 01 | strip250, bursty, calm | 4.73 → **6.25** | 2.21 → 1.72 | 7.01 → 7.84 | 0.478 → **0.503** |  |
| 9611, 02 | planned600, disc, burn | 2.88 → 2.37 | 1.49 → 1.32 | 5.00 → 4.84 | 0.511 → 0.514 |  |
| 9611, 03 | strip1000, bursty, calm | 7.43 → 6.20 | 4.09 → 3.48 | 10.14 → 9.92 | 0.522 → **0.555** |  |
| 9611, 04 | planned600, bursty, calm | 3.95 → **5.72** | 2.03 → 2.09 | 5.37 → 5.51 | 0.507 → 0.503 |  |
| 9611, 05 | scatter1000, sinr, calm | 50.86 → 8.20 | 13.81 → 4.21 | 26.68 → 12.60 | 1.245 → 1.287 |  |
| 9611, 06 | scatter600, disc, cut | 4.99 → 4.06 | 1.90 → 1.79 | 5.69 → 5.11 | 0.540 → 0.546 | 0.36 → **1.49** |
| 9611, 07 | strip600, sinr, restart | 5.81 → 5.63 | 4.57 → 4.50 | 13.69 → 14.21 | 0.873 → 0.913 | 4.66 → 5.32 |
| 9611, 08 | lake600, hilltop, calm | 8.17 → 7.46 | 4.62 → 4.41 | 9.58 → 11.65 | 0.673 → 0.647 |  |
| 9611, 09 | planned250, bursty, calm | 6.88 → 6.97 | 1.24 → 1.17 | 6.37 → 6.24 | 0.575 → 0.577 |  |
| 9611, 10 | scatter1000, bursty, calm | 6.45 → 5.94 | 3.14 → 2.56 | 7.10 → 6.08 | 0.525 → 0.514 |  |
| 9611, 11 | planned600, disc, restart | 3.85 → 3.82 | 1.84 → 1.73 | 4.99 → 5.13 | 0.509 → 0.501 | 0.00 → **0.54** |
| 9611, 12 | scatter250, bursty, calm | 12.19 → 7.19 | 2.81 → 2.79 | 12.96 → 7.34 | 0.519 → 0.519 |  |
| 9611, 13 | planned600, hilltop, calm | 21.54 → 13.83 | 3.88 → **4.89** | 23.56 → 16.63 | 0.578 → 0.552 |  |
| 9611, 14 | planned250, hilltop, calm | 7.14 → 7.11 | 2.07 → 2.40 | 7.85 → **25.29** | 0.608 → 0.559 |  |
| 9611, 15 | planned600, hilltop, cut | 4.66 → **7.67** | 2.17 → 2.04 | 11.54 → 9.62 | 0.654 → 0.609 | 1.93 → 2.14 |
| 9611, 16 | lines600, disc, calm | 4.81 → 4.68 | 2.88 → 2.50 | 5.82 → 5.48 | 0.599 → 0.580 |  |
| 9612, 01 | lines600, disc, calm | 5.36 → 6.46 | 1.63 → 1.57 | 4.96 → 4.86 | 0.450 → 0.456 |  |
| 9612, 02 | planned1000, sinr, calm | 3.74 → 4.61 | 2.84 → 2.93 | 8.54 → 8.66 | 1.384 → 1.405 |  |
| 9612, 03 | scatter1000, sinr, calm | 20.11 → 17.98 | 7.10 → 6.23 | 24.01 → 19.45 | 1.158 → 1.164 |  |
| 9612, 04 | scatter1000, disc, consoles | 4.00 → 3.80 | 3.05 → 2.81 | 11.87 → 6.67 | 0.548 → 0.526 | 2.99 → 3.32 |
| 9612, 05 | lake600, disc, blackout | 7.57 → 7.64 | 3.04 → 2.94 | 25.70 → 23.57 | 0.667 → 0.655 | 9.34 → 9.80 |
| 9612, 06 | planned600, bursty, calm | 2.89 → 2.59 | 1.47 → 1.33 | 5.02 → 4.63 | 0.323 → 0.338 |  |
| 9612, 07 | lines600, disc, consoles | 5.11 → 5.96 | 3.01 → 2.52 | 6.94 → 6.58 | 0.536 → 0.546 | 2.72 → 2.83 |
| 9612, 08 | scatter600, disc, restart | 5.53 → 4.91 | 2.66 → 2.27 | 9.79 → 8.93 | 0.619 → 0.584 | 2.90 → 1.73 |
| 9612, 09 | lines600, bursty, burn | 7.43 → 7.10 | 3.32 → 2.96 | 8.00 → 7.83 | 0.464 → 0.475 |  |
| 9612, 10 | lake600, disc, calm | 4.81 → 5.57 | 2.40 → 2.35 | 5.72 → **7.25** | 0.465 → 0.484 |  |
| 9612, 11 | scatter600, disc, consoles | 3.17 → **4.50** | 1.82 → 1.65 | 7.97 → **25.82** | 0.479 → 0.489 | 7.93 → **16.13** |
| 9612, 12 | scatter1000, disc, cut | 4.69 → **5.91** | 2.42 → 2.14 | 6.52 → 7.22 | 0.531 → 0.532 | 0.77 → 0.00 |
| 9612, 13 | strip1000, hilltop, calm | 10.41 → 8.56 | 6.87 → 5.15 | 11.91 → 13.63 | 0.682 → **0.752** |  |
| 9612, 14 | lines600, disc, calm | 3.74 → 3.77 | 1.86 → 1.75 | 4.46 → 4.51 | 0.564 → 0.560 |  |
| 9612, 15 | strip600, hilltop, calm | 18.20 → **23.58** | 3.44 → 3.58 | 18.77 → 21.08 | 0.543 → 0.521 |  |
| 9612, 16 | lake250, hilltop, burn | 11.86 → **45.51** | 3.51 → **4.43** | 12.62 → 15.36 | 0.514 → 0.478 |  |
| 9613, 01 | lake600, disc, calm | 6.26 → 5.01 | 2.95 → 2.73 | 6.34 → 6.25 | 0.574 → 0.573 |  |
| 9613, 02 | planned600, disc, restart | 6.64 → 4.35 | 1.94 → 1.77 | 6.49 → 5.04 | 0.559 → 0.558 | 4.37 → 2.67 |
| 9613, 03 | lines600, hilltop, burn | 5.51 → **34.98** | 3.38 → **5.99** | 29.56 → 29.30 | 0.597 → 0.531 |  |
| 9613, 04 | lake1000, sinr, cut | 9.91 → **49.97** | 4.49 → **7.20** | 24.36 → **56.94** | 0.583 → **0.702** | 0.92 → 0.59 |
| 9613, 05 | lines600, disc, calm | 3.61 → 3.06 | 1.67 → 1.59 | 5.39 → 4.66 | 0.525 → 0.522 |  |
| 9613, 06 | lake250, bursty, calm | 7.34 → 7.57 | 3.85 → 4.34 | 5.84 → **7.74** | 0.423 → 0.440 |  |
| 9613, 07 | strip1000, sinr, calm | 35.03 → 11.44 | 6.83 → 6.44 | 36.92 → 20.45 | 0.701 → 0.713 |  |
| 9613, 08 | scatter1000, disc, burn | 7.33 → 7.84 | 4.72 → 4.63 | 37.15 → 33.63 | 0.591 → 0.565 |  |
| 9613, 09 | strip600, bursty, calm | 7.04 → 7.07 | 3.40 → **4.33** | 6.90 → 7.39 | 0.555 → **0.638** |  |
| 9613, 10 | planned250, bursty, cut | 6.74 → 4.87 | 2.70 → 2.51 | 6.86 → 6.84 | 0.580 → 0.587 | 0.00 → **0.66** |
| 9613, 11 | scatter600, bursty, restart | 6.02 → 4.00 | 1.63 → 1.66 | 7.19 → 6.17 | 0.556 → 0.553 | 2.92 → 3.09 |
| 9613, 12 | strip600, bursty, consoles | 6.52 → 6.77 | 4.24 → 4.07 | 9.09 → 9.02 | 0.604 → 0.588 | 2.65 → **3.76** |
| 9613, 13 | lake1000, sinr, blackout | 17.14 → 8.41 | 4.55 → 4.95 | 32.82 → 38.45 | 1.769 → 1.747 | 55.70 → 16.24 |
| 9613, 14 | scatter600, sinr, calm | 128.41 → 15.90 | 39.98 → 7.12 | 74.16 → 18.79 | 0.781 → 0.768 |  |
| 9613, 15 | planned600, disc, calm | 6.10 → 5.32 | 3.08 → 2.74 | 6.80 → 6.19 | 0.552 → 0.551 |  |
| 9613, 16 | lake600, disc, blackout | 8.53 → **16.35** | 3.38 → **6.56** | 28.77 → **56.53** | 0.537 → **0.906** | 0.00 → 0.00 |
