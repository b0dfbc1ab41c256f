# Coding: recoded batches, and how a frame names its mix

## The problem

The channel has 113 slots a second. For 30 commands a second at 30% loss, the worst-placed node of the round field gets about 36 frames a second, so
five in six of them must be news to it, although they come from a dozen neighbours that do not consult each other. Plain copies cannot do that.

## Options

Idealised prototypes (free neighbour lists and schedules, frames sized but not packed), 600 nodes, most goodput in commands a second:

| design | goodput |
| --- | --- |
| coded at the source only, one forwarding probability | under 5 |
| relays mix only what they have solved, a few commands a symbol, by per-command feedback | 24 |
| relays mix whole batches, but only what they have solved | 17 |
| **relays mix whole batches, solved or not** | 29 |
| the same, with every factor sent explicitly | 22 |

So a relay recodes whatever rows it has. Factors are in GF(16), and the factor of each of the sender's pivots follows from the frame's origin, so a
solved peak batch of 34 pieces is named in about 60 bits instead of 136 plus the names.

## What the real transport showed

All on the simulator, 600 nodes, 25 s of load, two seeds unless said.

**Recipes overflowed exactly where it hurt.** A node that is short of a batch by *d* rows must send *d* explicit factors. At about 6 bits each, with 150
bits of room, lagging corners sent thinned or empty symbols in 30 to 60% of their slots, so they could not help each other and fell further behind. The
unsolved columns tend to be the last ones, so exceptions now go in runs, at little over 4 bits each, and under heavy load a recipe may take most of the
marks' room. Together: 25 and 30.7 a second became 29.3 and 29.3. The extra room alone made no difference on two seeds that had no such corner.

**Batch length.** 64 slots instead of 128 should shorten the wait for a batch to be solved. It did not: each batch ends with a tail in which most frames
are no news, and there were twice as many tails.

| p99 in seconds | 128 slots | 64 slots |
| --- | --- | --- |
| 10 a second | 2.0, 2.2 | 2.8, 2.4 |
| 20 a second | 1.9, 2.0 | 2.0, 2.4 |
| 30 a second (one seed in common) | 3.5 | 7.4 |

**Mixing adjacent batches** removes the choice of batch, and with it the errors, but a node that is behind solves nothing until it has caught up with all of
them. At 20 a second mixing wins (p99 1.7 and 1.9 s at cost 0.45, against 2.1 s at 0.54 with one batch a symbol in every slot). In a burst of 30 it loses
(4.6 and 4.2 s against 3.6 and 3.9). So nodes mix up to 25 a second, and stop early if the load is still climbing: waiting for 25 gave 5.4 and 4.0 s.
They also stop when a neighbour straggles. Stopping when a node's own unsolved rows span three batches (`c26b076`) did not rescue the two crowded fields
that prompted it, whose fault lay in their slots, and was removed.
