# The second set of changes together

Idle slots, quiet slots for hops, the width from floods, the survey by census, steadier sweeps and [the deleted rules](rules-switched-off.md) were each measured alone. This is `b68dc9ea` against a merge with the same changes on the air as `eacb73f4`, in pairs on an otherwise idle machine. Ratios are geometric means of new to old, with 95% intervals.

**Three a second and the peak are 7 to 8% cheaper, long fields are quicker, and zones confirm sooner. Incidents did not gain, and their slowest tenth got slower. A line costs 7% more, and one overloaded hill collapsed.**

| fresh seeds from 941001 | pairs | median p99, s | ratio | worst pair | ratio of cost |
| --- | --- | --- | --- | --- | --- |
| `steady-1` | 8 | 4.75 to 4.79 | 0.98 (0.88 to 1.09) | 4.33 to 5.47 | 1.00 |
| `steady-3` | 8 | 3.56 to 3.51 | 0.94 (0.87 to 1.01) | 3.53 to 3.70 | **0.93 (0.90 to 0.97)** |
| `steady-10` | 8 | 1.80 to 1.85 | 1.01 (0.96 to 1.06) | 1.86 to 2.03 | 1.00 |
| `sinr-5` | 8 | 3.34 to 3.52 | 0.93 (0.71 to 1.22) | 3.41 to 4.28 | 1.00 |
| `peak` | 8 | 3.22 to 3.19 | 0.98 (0.88 to 1.09) | 3.20 to 3.71 | **0.92 (0.89 to 0.95)** |
| `zones-3` | 4 | 4.06 to 3.99 | 1.01 (0.84 to 1.22) | 3.75 to 4.51 | 0.97; now 0.85 |
| its gap | | 5.89 to 4.56 | **0.81 (0.67 to 0.97)** | 6.23 to 5.89 | |
| `slow-zones-3` | 4 | 4.13 to 3.71 | 0.92 (0.76 to 1.11) | 3.67 to 3.75 | 0.95; now 0.83 |
| its gap | | 6.33 to 4.28 | **0.66 (0.62 to 0.70)** | 6.37 to 4.36 | |

The incidents are the first 14 of seeds 941000, 941100 and 941200. Both builds played all 42 to their ends, with no wrong answer.

| 42 incidents | before | after |
| --- | --- | --- |
| median calm p99 | 5.73 s | 4.95 s; the ratio is 0.98 (0.89 to 1.08), and 14 pairs were worse |
| in nine of ten | 10.9 s | **13.9 s** |
| median cost | 0.556 | 0.548; the ratio is 0.996 (0.99 to 1.01) |
| over 0.6, on any radio | 15 | 14 |
| median confirmation | 8.09 s | 8.16 s; the ratio is 1.02 (0.95 to 1.09). One is never confirmed in each |

| the worst pairs | calm p99, s |
| --- | --- |
| 941000/12, a strip of 600 under `sinr` | 7.8 to 17.9 |
| 941100/06, 1,000 scattered, with a peak and a fire | 2.9 to 6.6 |
| 941100/11, lines of 250 under hills, with a peak | 6.5 to 13.9 |
| 941100/10, a lake of 1,000 under `sinr`, with a cut | 12.9 to 18.4 |
| 941000/04, a lake of 600 under `sinr`, with restarts | 3.7 to 4.5 |

**The first of those was the deleted mix window,** which [is back](rules-switched-off.md#wrong-guesses). The other two under `sinr` may be the same, and the two peaks are not traced. With it, that incident takes 7.2 s again. All figures above are without the window.

## Long fields, overload and cuts

This is `b68dc9ea` against `624acfa0`, which has the window again, on fresh seeds from 942001. No run gave a wrong answer. The lines and rings are four or five nodes wide, at two commands a second. `hilltop-40` is `hilltop` with a minute of 40 a second.

| | pairs | median p99, s | ratio | worst pair | ratio of cost |
| --- | --- | --- | --- | --- | --- |
| a ring of 100 km | 4 | 12.9 to 8.6 | **0.67 (0.56 to 0.79)** | 11.5 to 8.9 | **0.83 (0.81 to 0.85)** |
| a line of 50 km | 4 | 9.1 to 7.1 | **0.82 (0.69 to 0.99)** | 9.6 to 9.1 | **1.07 (1.02 to 1.13)** |
| `sinr-30` | 6 | 121 to 118 | 1.05 (0.83 to 1.31) | 110 to 169 | 1.05 (0.93 to 1.19) |
| its goodput | | 11.2 to 10.8 | 0.98 (0.84 to 1.14) | 10.8 to 9.2 | |
| `hilltop-40` | 6 | 77 to 73 | 0.94 (0.78 to 1.13), of five | **65 to never** | median 0.31 to 0.41 |
| its goodput | | 21.0 to 21.1 | 0.85 (0.42 to 1.69) | **23.5 to 5.3** | |
| `cut-at-peak` | 8 | 21.6 to 20.5 | 1.03 (0.78 to 1.36) | 8.2 to 17.4 | 0.97 (0.94 to 1.00) |
| its bystanders | | 9.1 to 9.3 | 1.08 (0.92 to 1.28) | 10.7 to 15.1 | |
| its catch-up | | 8.6 to 9.0 | 1.02 (0.85 to 1.23) | 4.5 to 6.6 | |
| `zones-10` | 4 | 2.07 to 2.10 | 1.02 (0.97 to 1.07) | 2.16 to 2.29 | 1.00 |
| `strewn-3` | 4 | 4.68 to 4.14 | 0.88 (0.76 to 1.01) | 4.33 to 4.05 | 0.93 (0.86 to 1.00) |
| `all-once` | 4 | 1.89 to 2.05 | 1.16 (0.83 to 1.62) | 1.97 to 3.00 | 1.00 |
| `zones-sinr` | 4 | 4.94 to 5.17 | 1.07 (1.00 to 1.15) | 4.54 to 5.15 | 1.02 (1.00 to 1.04) |

The gap of `zones-10` is still 23 s. Under `zones-sinr` three runs of four leave over one command in a hundred unconfirmed, in both builds.

**On seed 942003 `hilltop-40` collapsed:** some commands never arrived everywhere, and the cost went from 0.37 to 4.2. The median cost there rose by a third too. Neither is traced. Idle slots are the first suspect, since a hill under overload always lags.
