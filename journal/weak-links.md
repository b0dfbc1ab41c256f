# Weak links

## The problem

Under `sinr` a frame harms listeners far beyond those that can read it, and about half of all links work only in a quiet mesh. The
first version had a p99 of 10 s at 5 a second. At 30 a second it delivered nothing everywhere: the median node received 27 frames a
second, and the worst 1. Idealised prototypes had reached a goodput of 9.9 (8.2 at worst), and 12.6 with a central schedule.

## Slots

These ran the real slot game on the 600-node field, then counted receptions with every slot in use. The figure is the flow that can
reach the worst node and the seventh worst, in frames a second, as a mean of two or three seeds.

| variant | slots a node | worst | seventh |
| --- | --- | --- | --- |
| a slot's price follows the local hardship, as in the prototype | 2.6 | 5.0 | 9.8 |
| twice that price, and a louder assumed din | 2.4 | 6.1 | 11.5 |
| a flat price | 1.7 | 11.5 | 14.0 |
| four times the flat price | 1.3 | 8.7 | 12.4 |
| flat, with every eighth slot kept quiet for weak links | 1.7 | 9.4 | 12.2 |
| another flat price, after 15 s of load with hunger reported | 1.6 | 12.0 | 14.6 |
| the same, and listeners report the slots that they find jammed | 1.6 | 10.7 | 14.5 |

A price that follows hardship is highest for the very nodes that serve a starving listener. Quiet slots cost everyone more than they
gave the few. Reports of jammed slots (commit bbf978b, removed in 51e11b4) only moved the interference to someone else.

## Pace

With better slots the mesh carried 11 a second, but goodput stayed near 3. Some node always fell 6 s behind in the first rush, leapt
to a checkpoint, and could not refill its log while the load lasted. Goodput counts the last node, so one is enough.

| change, each on top of the last | goodput at 30 a second |
| --- | --- |
| the flat price | 2.7, 3.2 |
| a lower pace and backlog | 1.8, 2.3 |
| a slow start, and keeping batches and waiting for laggards twice as long | 3.7, 8.2 |
| hunger counts eight times as much, and a higher price | 7.4, 8.0, 8.0 |
| twice the patience before a checkpoint, over 60 s of load | 9.0, 12.0, 9.9 |
| the same with a tenth more pace, not chosen | 6.0, 11.3, 10.8 |

The rows before the last two had 35 to 40 s of load, which understates them. Having every node use all its slots from 6.5 a second
made it worse (1.0 and 5.8 for the third row).

A node tells that frames spill by having any weak links, so nothing is configured, and the disc is unaffected. Errands are off there
too: at 5 a second they raised p99 from 3.4 to 4.5 s and saved nothing. At 2 a second they would save a sixth of the cost, for 1.4 s.

## What is left

At 5 a second p99 is 3.2 to 3.4 s, at a cost of 0.72. Half of all nodes forward, and 44% of receptions collide; neither fewer
forwarders nor weaker backbone links changed the cost. The worst listeners receive 10 to 13 frames a second, which bounds goodput.
