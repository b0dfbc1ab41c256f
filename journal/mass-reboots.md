# Mass reboots

## The problem

A quarter of 600 nodes lose power for 5 s under 10 commands a second. A line a second from every node, over four seeds, showed that the
rebooted nodes learn the time and open nearly all frames within 3 s, and that most have refilled within 6 s. The rest of the time
went elsewhere. Runs differ widely from seed to seed, so the figures below show direction only.

## Reports hid the lack that mattered

A report lists three batches from the sender's holding. While a console is down the holding stands, and those three are soon solved. When the
console returns, its next parcel lies many batches on, and only that parcel can move the holding. Nobody reported that batch, so
nobody mended it: with every console's clock fresh, the order stood for up to 23 s.

Most reports of many open batches now start at the first unsolved one. It costs a bit a frame. The longest stall seen since is 9 s.

## A rebooted node's hellos misled its neighbours

It listed links as one-way and without a role until it heard their hellos, which took up to 20 s under load. Neighbours took it for uncovered.
It now lists what it kept on disk, and a node that is listed as one-way answers. Cost over 35 s of load fell from 0.74-0.97 to 0.71-0.77.

## Refill starved the order

With empty disks after 20 s, each of 150 nodes lacks 270 entries. Refill went first wherever the measured load was low, and starving live
traffic made it low: the order moved 50 commands in 30 s. The refill gained nothing by it, at about 12 entries a second either way.
Wiped nodes also chose roles knowing half their neighbours, so 60% became forwarders, with five colliding slots each.

Refill now gets one busy slot in eight once ordering falls behind. A new node that refills keeps to two slots while it settles, and takes
a role only when it knows nine tenths of its neighbours. On three seeds the stall fell from 7-21 s to 3-4 s.

## What did not help

| tried | result |
| --- | --- |
| heavy mode also while the frontier is stuck | no quicker; cost 0.79-0.81 against 0.72-0.80 |
| no heavy mode for a node's own backlog | no consistent change |
| a higher bar for a surge | cost 0.67 before reports were mended, but stalls of 17 and 23 s on a later build; not tried on bursts |
| one slot in four for refill under strain | the same catch-up times |

## What was left

[mass-refill.md](mass-refill.md) goes on from here.

The slowest few nodes take 10 to 14 s. Those traced own one or two slots and get little for their requests, perhaps because these collide. They fall
behind live traffic, and take a second checkpoint with a larger gap. Two or three view changes, to drop and readmit consoles, take up to a third of the air meanwhile.
