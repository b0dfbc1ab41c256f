# The fault search

## The problem

Stories cover the failures that someone thought of. The rest must be found by drawing faults at random, cheaply enough
for 100,000 runs, and without false alarms: the guarantees hold only while few enough voters have stale disks, and the
voters change as a run goes.

## Choices

**Check at each step, and not only the record.** The record's judge knows nothing of twins, damage or commands that
expire, and sees a fork long after it happened. `Agreement` stops at the delivery that is wrong.

**Keep within the voters' limits as the run goes.** A fixed allowance of two stale disks a run would be safe, but would
waste most wipes on nodes that do not vote. So a plot draws wipes and rollbacks freely, and each is struck out at its
moment if some view seen so far could not bear it. Four seeds in ten wipe a voter, and three in ten roll one back.

**Demand progress, not speed.** The limit after the heal is 180 s. With MPL, lines of ten nodes at 30% loss took up to
159 s, and about 1 seed in 600 did not finish, most of them refilling one entry a second over a single link.

## What counting the branches changed

The first workload had 15 to 50 s of faults, none longer than 30 s. Of 3,000 seeds, 3 replaced a voter. With up to 90 s,
and founders kept away for most of it, 59 did. The first probe for a second proposal counted none in 3,000 seeds; the
probe was wrong, because a later proposal replaces the earlier one in the bulletin.

## What it found

| Finding | How often | Cause |
| --- | --- | --- |
| Logs fork | 4 of 500 seeds, with coded forwarding only | The coder keeps the batch that a cut falls in. It solved a dropped source's parcel late, and ordering took it for the lane's next source's. |
| A cancelled command is delivered | 1 of 3,000 | The console's disk was rolled back to before the cancellation. |
| A busy console is dropped and readmitted for ever, or a view change never ends | 76 of 2,000 | A console with a queue never mended its own lost frames. A node with more than three open batches could not show what it lacked. |
| A relay that returns behind holds admission shut for 110 s | p99 of 5 to 100 s in each 6 hours of the long incident | Its backlog counted towards admission. With the new admission rule, p99 there is 0.7 s. |
| A view change on a line takes minutes | 4 of 1,500 | Pleas backed off to half a minute although a neighbour was known to hold more. |
| Two neighbours keep different notices for good | A few in 10,000 | Their 8-bit digests were equal. |

The fork is the argument for searching the whole node. Ordering had passed its own search, and 26,000 seeds over MPL,
because neither ever hands it a void parcel that late.

## False alarms

Three were mistakes of the checker, and were mended there without loosening what it demands.

- A console saved "expired", lost power before saying so, and its client never asked again. Clients now ask after a restart.
- A console that had had a twin rightly called its probe in doubt. It is now probed again, within the same limit.
- Four voters were wiped, and so was a volunteer that a pending plan then seated in its old boot. Five blank voters of nine
  are past the stated limit, and the search now says so.

## What 100,000 passing seeds had missed

Release 1.0.0 passed the search, and still stopped for good after a long pause, stranded a relay at view 256, doubled retries and gave ages that
were too small. A transport that forged every vote passed all 357 tests. The search had drawn only young meshes with short faults, and checked only the order.

**Read the disks, not the votes.** A forged vote does harm only if the voters then lose the command, which needs several rare faults in a row.
Forcing collections on in small meshes had not caught it. The simulator now notes which disks have saved each message, and stops when one is accepted or
delivered without a majority. The forgery then fails within a second of the first command. Parsing the records ties the check to their format, but asking
ordering what it had saved would have trusted the code under test.

**Lay traits over the old plot.** Drawing everything from one wider distribution would have made each seed as slow as the longest outage, and given
every old seed a new plot. A trait has its own odds and its own stream of chance, and can be forced alone to measure or replay it.

| trait | how it is made | core-seconds a seed, when forced |
| --- | --- | --- |
| collections | A ribbon three nodes wide has the hops of a 600-node field, and its nodes are told that they are one. | 0.6 |
| long outage | Time is inserted into the plot, so whatever faults are under way last through it. | 0.3 |
| old counters | Disks start as after a power cut in a late view. Ageing a mesh by sign-offs takes seconds a view, and could never reach 2^16. | as usual |
| tight caps | Caps are a field of the node's configuration. A second build with other constants would not have been the shipped code. | as usual |
| lost seconds | Every relay is rolled back, outside the voters' budget, and all other stale disks are left out. | 0.13 |

Before the rules of [recovery](../docs/maintainers/ordering.md) were built, 5 of 200 seeds with lost seconds failed. With them, none of 5,600 did.

| finding | how often | cause |
| --- | --- | --- |
| A queue drains at one command a second | 7 of 14,000 | On weak links a pace was measured in commands and spent in fragments. |
| An age is too small, by up to 6 s | 11 of 19,600 | The gauge measured a stamp's lead over mesh time from the views that the node had seen. It missed views, and after a power cut mesh time started behind the voters' saved votes. |
| The same, by up to 0.6 s | 24 of 40,500 | The first fix assumed that a head start's lead is gone within 113 stamps. A burst of 60 a second outlasted that. The source now enforces the bound that the reader uses. |
| A node says that it has caught up, and lacks an accepted command | 2 of 40,500 | That command was stamped ahead of mesh time, and so lay past the node's first trusted time. |
| No command is stamped for six minutes | 1 of 42,000 | Made by the bound on a stamp's lead: a cut that only a console had saved lay far past every clock. Mesh time now leaps to such an order. |
| Seed 11283, and about 1 in 10,000 like it | | Three relays behind one bridge refilled at two entries a second in silent air, since the bridge owned one slot. Refill now takes idle slots: 63 s, where 180 s had not been enough. |
| A view change never ends | 1 of 56,000, with tight caps | A voter's full pool had dropped messages that its coding buffer had solved. Its ranks showed no lack, so nobody sent them again. A stalled order is now offered them once more. |
| The log forks after lost seconds | 1 of 56,000 | The cards forgot the view that admitted the consoles. The view before had no source to wait for, so the voters ended it anew within 2 s. They now wait 10 s. |
| A line stands still for minutes | 2 of 49,000 | Two forwarders owned one slot each, the same one. Among three listeners, no move could gain the eight times the usual hardship that a change had to. Of 7,000 line seeds, 17 took over 120 s; with less inertia among few neighbours, 1. |
| A view change never ends, after a power cut | 1 of 65,000 | A row was tied to a generation that ordering held from its disk, so nobody offered the rest, and the row's rank hid a lack. Leaps had been measured from the commit point, and now are from the holding. |
| The same, after two consoles were wiped | 1 of 100,800 | A node's rows were tied to fragments that nobody had any more, and too long to describe. It sent that generation for ever, and never the next. After very many symbols of one generation, later ones now get a share. |
| A view change never ends, with 595 of 600 disks wiped and tight caps (seed 9500101) | 1 of 240 large | With twelve consoles to readmit, promises and the proposal took several frames each. Half-gathered ones pushed each other out of a store of a few, so one voter never got the proposal. One that is still arriving now keeps its place: 10 s. Longer rounds were the first guess, and would not have helped. |
| A node spins for ever | 2 of 170,000 | A skipped send took a try from another copy of its unicast. The count fell to -1, and the next gap was drawn from 2^64 slots. |
| A console with a long queue is admitted for only 10 s in every 40 | 2 of 360,000 | Not mended. Behind a neck with 30 to 40% loss, what it stamps takes longer to arrive than the voters wait, so it is dropped again and again. Its queue does drain, but not within the search's 180 s. |
| Ages are too small after a replay | 2 of 19,600 | Not mended. After a power cut to the whole field, a recorded hello passes for trusted time. Only a challenge from each booting node could tell, so it is a stated limit, and such runs' ages are not judged. |

One alarm was the search's own. It started counts at up to 2^39, past the 2^36 that a frame can hold, and logs forked. That is 72 years of peak load, so the draw
now stops short of it.

## Retries amid changes of the roster

| finding | how often | cause |
| --- | --- | --- |
| A least age is too large, by up to 0.7 s | about 1 in 2,000 | A stamp that leads for a slow card counts its lead as a wait. That was measured from mesh time at the stamper's last step, which was up to 1.4 s stale while its clock stood ahead. It now takes the present. |
| The search dies, and names no seed | with the above | Its last look at the broken mesh threw again. |
| A routine command follows an urgent one | 3 of 3,000 | The check's own. It gave an urgent retry a place of its own, though the entry was the first try's. |
| The same | 1 of 143, with orders to go on | The check's own. The console had given the routine command up before, and the client then sent it at another. |
| The same | 1 of 364, with clock steps and slow disks | Real. The routine command was stamped when the urgent one came, and had expired when that stamp proved void. So the urgent entry did not name its key, and a retry at another console applied. |
| A sender is told another verdict | 5 of 759, with both traits | The check's own. A cancelled try reads `repeat`, and its sender hears `overridden`. |
