# The first version, and the baselines

The first version is commit `7fc86e6`, tagged `first-version`. It forwards with MPL (RFC 7731), and was the first commit on which
both `emberline sim` and `emberline cluster run` delivered `scenarios/small` everywhere. MPL has since moved to `bench/baselines`, where it
runs over today's ordering, log and repair as `emberline-baseline`.

## What it is

Each 200-byte piece is an MPL data message with its own Trickle timer. Control messages are summaries: a stamp through which the sender has everything, and
a list of what it has after that. Frames go out after carrier sense and a short random backoff. Ordering's marks fill whatever room a frame
has, those that moved furthest first. Mesh time jumps to any time heard ahead. A console waits between stamps in proportion to the backlog past a window.
The nonce is a 56-bit counter that each boot starts at random. Blind flooding is the same code with no suppression.

It departs from the RFC in one way. Marks are not messages, so a summary also resets the control timer while anyone waits for a mark,
and suppresses ours only if its marks agree with ours up to the newest stamp.

## The search for its best settings

Seed 1's planned field, 600 nodes, 30% loss. One run a cell, so differences under about a third in p99 are noise.

At 3 commands a second for 40 s, as p99 seconds / cost:

| data interval, intervals sent | control interval 100 ms | 150 | 200 | 300 | 600 |
| --- | --- | --- | --- | --- | --- |
| 60 ms, 1 | | 5.1 / 2.05 | | 5.9 / 1.33 | 11.4 / 1.00 |
| 60 ms, 2 | | 5.7 / 2.52 | | 6.1 / 1.65 | 11.8 / 1.28 |
| 90 ms, 1 | 4.0 / 2.62 | | 6.0 / 1.62 | | |
| 120 ms, 1 | 4.9 / 2.54 | 3.8 / 1.91 | **4.4 / 1.57** | 6.8 / 1.26 | 9.5 / 0.92 |
| 120 ms, 2 | | 4.6 / 2.32 | | 5.6 / 1.57 | 9.6 / 1.19 |
| 240 ms, 1 | | 6.1 / 1.84 | | 9.5 / 1.22 | 9.5 / 0.89 |

A redundancy of 2, for data or for summaries, took at most 0.2 s off the chosen cell and added 0.2 to 0.4 to its cost.

With 10 a second offered for 45 s, as goodput:

| data interval | control interval | window, pace | goodput |
| --- | --- | --- | --- |
| 120 ms | 200 or 400 ms | twelve runs | 0.0 to 3.2 |
| 240 ms | 400 ms | 10, 100 ms | 0.2 |
| 240 ms | 400 ms | 25, 400 ms | 0.0 |
| 240 ms | 400 ms | 14, 300 ms | 5.0, but 3.3 at a pace of 400 ms |
| **240 ms** | **500 ms** | **14, 300 ms** | **4.9**, and 4.5 to 4.8 all around it |
| 360 ms | 300 ms | 18, 500 ms | 4.3 |
| 500 ms | 300 ms | 18, 500 ms | 3.3 |

MPL has two states. Once hidden terminals spoil enough frames, summaries restart old messages, which spoil more, and it does not recover while load is offered.
So the setting with the best latency collapses in overload, and the one with the best goodput is slow. Picking either would flatter
Emberline, so the benchmark runs both: `mpl` and `mpl-busy`.

## Figures on other seeds

Seeds 101 to 103, full scenarios; worst seed (and mean).

| | `steady-3` p99, s | `steady-3` cost | `steady-10` goodput |
| --- | --- | --- | --- |
| the tagged commit's intervals, with a window of 14 and a pace of 400 ms | 9.9 (7.3) | 1.54 (1.51) | 0.1 (0.2) |
| `mpl`: the same, with a window of 30 | 7.1 (6.4) | 1.54 (1.51) | not run |
| `mpl-busy` | 12.1 (10.0) | 0.94 (0.92) | 5.1 (5.2) |
| flooding, 240 and 400 ms, with a window of 14 | 9.1 (7.7) | 1.50 (1.49) | 0.7 (2.2) |

The idealised prototype of MPL had 7.3 s at a cost of 1.30, and a goodput of 4.

## A wrong guess

Repair first spoke under MPL as often as it may in owned slots, about 16 times a second. In `small-faults`, 61% of refill frames then collided and a catch-up
took 39 s. Under carrier sense, refill now waits 400 ms between frames.

## Against later versions

Seed 904, three alternating runs of each pair on an idle machine, as p99 and cost. The first version was timed against 1.0.0, and 1.0.0 against d2888cf.

| | first version (7fc86e6) | 1.0.0 (820d04a) | d2888cf |
| --- | --- | --- | --- |
| `steady-3` | 6.15 s, 1.479 | 3.47 s, 0.531 | 4.73 s, 0.559 |
| `steady-10` | delivered 48 of 1,220 | 1.87 s, 0.552 | 1.79 s, 0.563 |
| `hilltop` | | 79.9 s, 0.799 | 1.93 s, 0.543 |
| `size220-10` | | 2.82 s, 0.925 | 1.78 s, 0.575 |
| simulator's time for `steady-10` | 75 s | 39 s | 63 s |

So the second round bought its wider range with a slower simulator, and on this seed a slower `steady-3`. On 80 incidents, 1.0.0 left 12 unfinished, with a median p99 of 9.5 s and 37 of 58 over the cost bound, and it sent no receipts.
