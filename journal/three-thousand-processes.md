# 3,000 processes and 64 consoles, through a fault at the peak

## The question

Do about 3,000 real processes with 64 consoles keep every promise of safety through a fault at the peak? And how much of their time is computing, sending, disk and waiting?

[An earlier run](real-processes.md#3000-processes-on-a-ring) had 12 consoles and no peak. It took 13 to 19 s of processor time for each second of mesh time, and 10 GB. So one machine of 32 cores and 64 GB, with nothing else on it, should answer this, and more would only wait for the medium's one thread.

## The run

One run of `emberline cluster run` at `eacb73f4`, on 32 virtual cores of an AMD EPYC. It took 12 minutes for 360 s of mesh time, and 12 GB. The medium's one thread set that pace. All figures are in mesh time.

The field is `full-size-02` of seed 12062, with a warm-up of 120 s: 3,104 nodes on branches, 154 hops, 64 consoles and 30% loss. It gets 1.4 to 5 commands a second for 90 s, and 12 more a second from 40 to 50 s. At 45 s:

- the western fifth, with 8 consoles, is cut off for 15 s;
- 90 other relays and 6 consoles are killed for 20 s;
- 30 relays and 2 consoles are killed for as long, and lose their disks.

## The answer

**Every promise of safety held. The promises of catch-up and cost did not,** so the run ends `FAILED`.

| promise | verdict |
| --- | --- |
| one order; no skip and no duplicate | held, over 1,358,295 deliveries |
| accepted is never lost | held: all 436 are everywhere. The 437th was not yet accepted when its console lost its disk |
| catch-up in 5 s | **broken:** 47.7 s, for 206 commands |
| a cost of 0.6 | **broken:** 1.37, of which data 0.89, watermarks 0.23, notices 0.12 and hellos 0.08 |

This is the product's own judge. [The outside check](../docs/maintainers/audit.md) was not run at this size, and a killed process loses no unsynced write.

## Where the time goes

Seconds from the submission. "Typical" is the mean of the middle half of the commands, and "slowest" that of the slowest 1%.

| | submitted in the first 35 s, typical | slowest | the whole run, typical | slowest |
| --- | --- | --- | --- | --- |
| **the least that this radio needs** | 0.7 | 0.7 | 0.7 | 0.7 |
| stamped | 0.03 | 0.03 | 0.03 | 0.03 |
| the first node has delivered it | 7.1 | 9.4 | 17.7 | 73.3 |
| half of the nodes | 8.2 | 10.8 | 19.2 | 74.3 |
| 90% | 10.5 | 14.1 | 22.7 | 76.7 |
| **the last** | **11.9** | **16.3** | **24.7** | **78.3** |
| the tail, from 90% to the last | 1.4 | 2.1 | 2.0 | 1.6 |

The least is 6.9 ms for each of the 97 hops from a console to its farthest node, in the mean of 16 consoles. It allows for no loss and no wait for a slot.

| share of a node's time: mean, and the busiest | 20 to 32 s, calm | 72 to 119 s, after the fault |
| --- | --- | --- |
| computing, of one core | 0.9%, 1.4% | 0.8%, 1.4% |
| a write under way | 0.3%, 0.8% | 0.1%, 0.3% |
| sending | 3.2% | 3.6% |
| receiving frames that arrive whole | 19% | 20% |
| **none of those** | **76%** | **76%** |

Computing and disk are of every fifteenth process, from its own counters, and the rest is from the record of the air. All shared one disk, and a unit's card is slower.

**Nodes wait, and mostly for the order to become stable:** seven of the twelve seconds pass before any node may deliver. [The simulator's table](where-the-time-goes-on-a-line.md) splits that into the message, clocks and votes. It was not split for this run.

**Why the last were last.** Five nodes were last for 61% of the commands, and the tail is a tenth of the time, so no slower machine shows. The five slowest commands came from consoles that were killed or cut off within seconds of them. Three others waited 44 to 51 s for a stamp, at consoles that had just restarted. Why the restarted consoles waited so long was not traced.
