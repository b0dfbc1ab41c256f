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

## What was left

At 5 a second p99 is 3.2 to 3.4 s, at a cost of 0.72. Half of all nodes forward, and 44% of receptions collide; neither fewer
forwarders nor weaker backbone links changed the cost. The worst listeners receive 10 to 13 frames a second, which bounds goodput.

## Idle air, and the price of using it

At light load a `sinr` incident was slower than at 5 a second: 5.5 to 6.7 s in the mean, against 4.3 s. The budget was always in debt there, so it held back watermarks although the air was nearly idle.
The cost promise does not cover this radio. These are calm p99s of single runs.

| option | lake, 2 a second | strip | `sinr-5` |
| --- | --- | --- | --- |
| the budget's price | 7.4 s | 7.8 s | 4.1 s |
| a fixed low price | 5.8 s | 4.8 s | 3.4 s |
| and other relays hurry watermarks too | 5.0 s | 4.8 s | 3.1 s |
| forwarders also send in 6% of all slots, at random | 6.7 s | 5.1 s | 3.9 s |
| in 15% | 41 s | 5.6 s | 83 s |

Random slots collapse: each frame adds to everyone's din, and more losses call for more frames. So the price became the square of the frames that each neighbour sends.
Sixteen incidents went from a geometric mean of 6.6 s to 5.7 s.

The first setting was too free (93e872ed, "Halve the price of a slot on weak links"). Thirty more incidents had three that took 38 s to never, all scattered fields.
A node there may have only links of about 9 dB, which deliver a fifth of their frames in a busy mesh. It then gets 4 to 6 frames a second. The budget had protected it by chance.

| a frame costs one reception at | price of a slot | three scattered fields | `sinr-30`, goodput |
| --- | --- | --- | --- |
| the budget's price | 1,200 | longest waits 8, 10 and 38 s (a console's reboot) | 8.3 to 10.4 |
| 2.5 frames a node a second | 600 to 650 | 63 s, never, 38 s | 11.1 to 13.0 |
| 1.8 | 900 | 8.8, 60, 6.4 s | 7.7 to 10.9 |
| **1.4** | **900** | 6.3, 14, 5.5 s; later 7.9, 68, 9.6 s | 10.4 to 11.6 |
| 1.4 | 650 | 7.4, 50, 5.5 s | 8.2 to 11.4 |

A goodput of 12 and safety on scattered fields pull apart, and safety was chosen. The three rows of 1.8 and 1.4 were first swept without a starving node's suppliers (see below), which cost one seed of `sinr-30` a third.

A relay that settled again under load also took the din for a crowd. It became a guest, backed off, and was mute for 20 s at a time. The din now counts only where links are strong.

## What else was tried in overload

Mean goodput of `sinr-30`, four seeds. Differences under 0.7 are noise.

| option | goodput |
| --- | --- |
| a slot's price of 1,200 | 11.3 |
| no hunger | 8.6 |
| no din beyond the usual | 10.0 |
| a pace of 16 | 10.4 |
| the fourth power in place of the cube | 10.8 |
| being unheard costs ten times as much | 11.4 |
| | |
| a price of 600 | 12.0 |
| 300; 120 | 9.5; 8.8, with collapses |
| hunger fades ten times as slowly; and counts three times | 11.2; one seed never finished |

Hunger is the loop from what arrives to the slots, and the only one that has ever gained. More of it buys more slots, and so more din.
Weak links had their own daring, inertia, haste, weights and limits. With the clean links' figures, goodput rose by about one, so that second set was deleted.

As shipped, `sinr-30` carries 9.6, 11.2 and 8.3 a second on the fresh seeds 201 to 203, and `sinr-5` takes 5.2, 3.2 and 3.6 s. Of seeds 1 to 12, one passes 4 s.

The bound is still the worst listener, at 7 to 14 frames a second. Under load many nodes starve at once, and it finds the carrier busy in half of the meetings. Sending there regardless, letting the hungriest
go first, and a longer patience each gained nothing, and nor did three times as many meetings.
