# Where the time goes on a fire line

The main job at the target's size, simulated: about 3,000 nodes, 150 hops and 64 consoles. The program is `a8d2b2bb`, with [mended sweeps](lost-sweeps.md), a cheaper census and a quicker width. Each incident was played once, on a machine of eight cores that was borrowed to learn whether those changes help at full size.

**A typical command takes 13 to 28 times what the radio needs, and 66 times in a peak of 19 a second.** Radios send for 1 to 5% of the time and receive for 8 to 29%, and otherwise nodes wait.

```sh
scenarios/make.py out full-size --seed 8815
emberline-trace out/full-size-01
```

To save time, each incident was cut to 120 s of warm-up, its first 40 s of load, and 45 s more. So the meshes are young, and upkeep weighs more than in a whole incident.

## The table

Seconds from the submission. Each cell gives the middle half of the commands, and then the slowest 1%. Three figures give when half, 90% and the last of the nodes were that far.

- **Ring** is `full-size-01` of seed 8815: 3,100 nodes, 145 hops and 55 commands.
- **Towns** is `full-size-03` of seed 1: 2,858 nodes, 148 hops, half of the consoles in camps, and 181 commands of mixed sizes. It was looked at while tuning.
- **Busy towns** is `full-size-03` of seed 8815: 2,900 nodes, 156 hops, bursty links, and 202 commands, with eight a second for 10 s.
- **Branches** is `full-size-02` of that seed: 3,140 nodes, 151 hops, half of the consoles in camps, and 263 commands, with 19 a second for 10 s. **Only 248 were everywhere when the run ended,** so its slowest are slower than shown.

| | ring | towns | busy towns | branches |
| --- | --- | --- | --- | --- |
| **the least that this radio needs** | 1.01; 0.93 | 0.56; 0.82 | 0.90; 0.95 | 0.81; 0.71 |
| **delivered everywhere** | **13.6; 17.3** | **15.6; 20.7** | **20.8; 27.3** | **53.3; 68.3** |
| the same on `b68dc9ea`, before those changes | 21.5; 28.1 | 23.2; 34.3 | 32.2; 45.8 | stopped unfinished |
| have the message | 2.4, 4.2, 5.6; 2.0, 3.6, 5.2 | 3.5, 8.2, 9.3; 5.2, 11.0, 11.8 | 6.1, 11.5, 12.4; 9.7, 14.2, 15.2 | 20.3, 25.6, 30.6; 11.4, 18.3, 30.2 |
| have delivered it | 10.9, 12.4, 13.6; 11.7, 15.0, 17.3 | 12.3, 14.9, 15.6; 11.9, 20.0, 20.7 | 16.2, 19.9, 20.8; 23.1, 25.7, 27.3 | 48.3, 51.7, 53.3; 64.2, 67.8, 68.3 |
| the tail, from 90% to the last | 1.2; 2.3 | 0.6; 0.7 | 0.9; 1.7 | 1.6; 0.5 |
| *the first 90% waited for* | | | | |
| the console's stamp | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| the message | 2.5; 2.2 | 3.8; **5.3** | **6.2**; 9.4 | 20.0; 12.9 |
| all clocks and earlier messages to reach a voter | **3.7; 4.3** | **4.3**; 3.9 | 5.5; **10.3** | **21.8; 40.4** |
| a majority of votes | 2.7; 3.0 | 3.0; 2.0 | 2.0; 1.9 | 3.5; 9.1 |
| the outcome to come | 1.8; 2.5 | 1.4; 1.8 | 2.4; 2.0 | 2.9; 2.1 |

| | ring | towns | busy towns | branches |
| --- | --- | --- | --- | --- |
| a radio sends: the mean, and the busiest | 1.2%, 5.5% | 3.1%, 8.1% | 3.1%, 8.8% | 5.2%, 12.4% |
| it receives whole frames | 8.1% | 19.5% | 20.5% | 28.5% |
| frames for each command and node, until the last receipt | 1.64 | 1.07 | 1.14 | 2.23 |
| the same on `b68dc9ea` | 2.33 | 1.68 | 1.88 | |
| data, watermarks, hellos, notices | 0.73, 0.45, 0.25, 0.15 | 0.79, 0.21, 0.04, 0.01 | 0.84, 0.19, 0.08, 0.00 | 1.88, 0.18, 0.09, 0.05 |

The gain of a third is that of all changes between the two programs. How much is the sweeps' was not measured, and hellos alone fell by about half or more.

Computing and disk were not measured at this size. No simulated node waited for its disk. [On 600 processes](where-the-time-goes.md) each takes under 2% of a node's time. The least time is counted as on that page: no loss, no collision and no wait for a slot. With the real loss, a crossing of 150 hops needs 1.5 s.

## Why the last were last

None was a slower machine, and none had a fault. The last node nearly always lacked only the outcome: it had missed an outward sweep, or that had died. The tail is at most a seventh of the time, so only the coordination can help much.

## What stands in the way

1. **A peak is beyond the air, and admission lets all of it in.** On the branches no command waited for its stamp, messages then queued for 20 s, and data cost 1.88.
2. **The flood.** From five or six fragments a second it takes 8 to 12 s to bring a message to 90% of the nodes, where runners take 4.
3. **Clocks, votes and the outcome take 8 to 10 s,** where three sweeps should take 5. In busy air sweeps are slow and often die, and the root waits for the worst of 64 consoles.
4. **Data costs 0.7 to 0.8 even without a peak,** where even lines take 0.5. Why was not traced.

## With the first batons

The program is as it was just before it became `d17eff04`. These incidents were played whole.

- **Towns** is `full-size-03`: 2,858 nodes, 148 hops, half of the consoles in camps, and 305 commands of mixed sizes in 90 s.
- **Branches** is `full-size-02`: 3,086 nodes, 159 hops, and 371 commands in 90 s, with a peak.

| | towns, typical | slowest | branches, typical | slowest |
| --- | --- | --- | --- | --- |
| **the least that this radio needs** | 0.55 | 0.37 | 0.79 | 0.87 |
| **delivered everywhere** | **22.7** | **27.9** | **40.3** | **88.6** |
| have the message | 6.0, 10.7, 11.6 | 5.1, 11.1, 12.2 | 13.5, 22.2, 24.8 | 66.7, 67.7, 69.4 |
| have delivered it | 17.8, 22.1, 22.7 | 22.3, 27.4, 27.9 | 32.6, 37.4, 40.3 | 81.5, 85.9, 88.6 |
| the tail, from 90% to the last | 0.6 | 0.5 | 2.9 | 2.6 |
| *the first 90% waited for* | | | | |
| the console's stamp | 0.0 | 0.0 | 0.4 | **63.2** |
| the message | **6.0** | 5.3 | **12.3** | 3.4 |
| all clocks to reach a voter | **5.6** | **8.4** | **15.1** | 8.9 |
| a majority of votes | 4.3 | 6.6 | 2.4 | 3.4 |
| the outcome to come | 2.3 | 2.6 | 2.6 | 3.1 |

| | towns | branches |
| --- | --- | --- |
| a radio sends: the mean, and the busiest | 3.2%, 13.5% | 3.0%, 11.6% |
| it receives whole frames | 19.1% | 18.3% |
| frames for each command and node, until the last receipt | 1.60 | 1.83 |
| of those: data, watermarks, hellos, notices | 1.02, 0.21, 0.16, 0.14 | 1.42, 0.25, 0.08, 0.04 |

### Before batons

On the branches, 262 of the 371 commands were everywhere when the run ended, at a cost of 3.04. Half the nodes had a message after 57 s, 36% of receptions collided, and 17 live consoles were dropped. The towns were not played.

### Why the last were last

None was a slower machine, and none had a fault. The last node always lacked only the outcome. On the branches it was most often one with three neighbours. The tail is under a tenth of the time, so only the coordination can help.

The slowest commands on the branches waited a minute for their stamps, at two consoles. Whether those were held back by admission or had been dropped was not traced.
