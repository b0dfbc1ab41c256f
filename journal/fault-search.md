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
