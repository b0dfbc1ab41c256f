# Many refills at once

## The problem

In `quarter-replaced` (a folder of `bench` until `65145115`) a scattered quarter of 600 nodes comes back empty, 1,500 commands behind, under 10 commands a second. The order stalled for 23 s, cost was
1.82, and 655 accepted commands were not everywhere by the end.

A line a second from every node showed the chain. Refill took every idle slot, so 57% of its frames collided, and 46% of the live ones. Links then measured poor, the share
of forwarders rose from 0.4 to 0.7, and live traffic went over to using every slot. With refill switched off the same wipe did no lasting harm on any of seven seeds, so
neither the wiped voters nor the wiped forwarders were the cause.

## What the channel allows

A packing bound on that field shows that an entry needs at least 34 senders to reach all 150. At 30% loss that is 73,000 frames, or 0.056 of cost, with no collision,
report or spare. Undisturbed live traffic cost 0.555 to 0.576 there at the time. So no refill by frames of its own keeps that run within 0.6.

## Options

| option | outcome |
| --- | --- |
| one elected host for each group of clients | not built. A random neighbour of a client has 3.75 clients already, and the best cover averages 4.4. A host's own slots are too few |
| a time share for refill, by mesh time | not built. On paper it gave 12 entries a second, and took a quarter of live traffic's slots |
| old entries mixed into live symbols, for whoever can cancel the rest | not built. It is the only way under the bound, but the frames are full, and each would be useless to a wiped node that lacks the live piece |
| **a price that rises with the share of slots in use** | built |

Figures are from a shorter run: the wipe at 50 s, 515 entries, load until 100 s, seed 1.

| step | cost | accepted, p99, s | live frames | refill frames |
| --- | --- | --- | --- | --- |
| before | 1.09 | 18.0 | 448,000 | 145,000 |
| the price, and each block chosen by whom the slot reaches (`0e3a626`) | 0.80 | 7.8 | 346,000 | 85,000 |
| no booking by a node with company within two hops (the same commit) | 0.73 | 4.3 | 316,000 | 80,000 |

Scattered nodes had each thought themselves alone, and booked three quarters of the slots around them.

That seed was lucky. Live traffic has two stable states, and a burst of refill in the first seconds, while the stalled order makes the load look light, can tip it into the bad one:

| seeds 1 to 7, the 30 s after the boot | runs with over a fifth of the nodes under heavy load |
| --- | --- |
| no refill | 0 |
| the price alone | 6 |
| no bookings at all | 3 |
| the price starts at 0.3 of the slots, with a tenth of the trickle | 3 |
| both | 0 |

Hence the claims. A newcomer books nothing until it has had time to hear of others, and pays from a fifth of the slots on for 30 s. That costs it 150 entries, or 6 s of idle air.
Applied to every gap, it took `blackout` from 17 s to 30 to 47 s, so it holds only for gaps that would outlast it anyway.

## The slowest nodes

| found | mended by |
| --- | --- |
| a rebooted node took a few old steps, which looked like health, and waited 6 s for live traffic | a boot counts as a cut: 10 s became 4 to 7 s |
| a node's last symbol of a block lost to its neighbours' fresh blocks, for up to 19 s | a client's weight is shared among its blocks |
| a node with one poor slot reported only on its own symbols, which nobody heard | a long refill reports in frames of its own too |
| a host expected collisions in booked slots, and a quarter of its symbols were surplus | it does not: 32 to 48 a second became 41 to 49 |
| after 100 s of deafness a clock was a slot behind, and no brief frame opened for up to 4 s | the next slots are tried too |
| errands, short as they are, filled the busy share around a region's last nodes | they are not counted: 9.0 and 10.7 a second became 16.7 and 13.6 |
| after a 5 s pause, one node in some thousands waited 6 s on rows that trickled in | live traffic gets 2 s. With none, the mean was no better and acceptance slower |

## What did not help

| tried | result |
| --- | --- |
| weights by each client's own rate | a region took 22 to 24 s against 21 |
| a higher value for those behind | 8.4 to 14.0 a second against 9.2 to 14.9 |
| next to no price where there is room | regions no quicker, and 150 empty disks took 128 to 143 s against 129 to 136 |
| a price for short gaps too | catch-up after a power cut took 10 to 12 s against 7 |
| the last nodes with short gaps book in spite of company | 6.0 to 6.6 s against 6.1 |
| counting an overheard symbol only up to its sender's rank | no change |

Sensing the carrier before a request did not change catch-up times either. It stayed because three quarters of the blind requests collided, and spoilt live frames as they did.

## What is left

A third of the symbols that a refilling node hears are for blocks that it has finished. Some 50 entries at each of 150 rebooted nodes take 5 to 7 s, and now and then 10: the last are nodes whose
neighbours chose new slots while they were down, and which hear half as much as the rest. A region that holds consoles gets their queued commands first, at the channel's
limit, and refills only afterwards.

## More slots for short refills

After a quarter of the field restarts, catch-up took 4.3 to 9.4 s on seven seeds. Giving refill every second busy slot, or every one, changed only three of them
(3.2 to 8.8 s), and quicker hellos gave 4.1 to 6.6 s. Neither brought most seeds under 5 s, and neither was committed.
