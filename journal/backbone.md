# The backbone

## The problem

At light load the cost is mostly one frame from each forwarder, so every point of the backbone's size is a point of cost. A node
that misses all its forwarders costs a plea, answers and time.

| option | forwarders | note |
| --- | --- | --- |
| one forwarding probability for all | | an idealised prototype never came near a cost of 0.6 |
| a fixed cover for each listener | 40% | an idealised prototype; 50% under `sinr` |
| join if that saves 0.22 expected misses, or if the forwarders around would fall apart | 37% | chosen |

The second test is the rule of Dai and Wu, applied to good links and again to poor ones. Links count only if both ends hear each
other, so a hilltop that hears few is not relied on. A console takes the role only where no relay could: the first version never let
it if it had any cover, and the fault search found two yards that only a console joined.

## Trying for 32%

These ran the real choice of roles on the 600-node field, with hellos but no data, as means of two seeds. Misses are the share of
nodes that would miss a flood, with links that deliver 62%.

| variant | forwarders | misses |
| --- | --- | --- |
| as shipped | 36.6% | 1.9% |
| join at 0.26, stay at 0.20 | 35.6% | 2.2% |
| join at 0.35, stay at 0.25 | 34.0% | 2.9% |
| connectivity alone | 33.6% | 3.9% |
| a weaker connectivity rule, which leaves covered neighbours out | 36.0% | 1.9% |
| annealing: join on a whim while settling | 35.9 to 36.3% | 1.9 to 2.0% |
| join at 0.30, stay at 0.28 | 34.2% | 2.6%, and twice the hellos |

Every variant lies on about the same curve. A point of forwarders buys 0.4 points of misses, and a miss costs several frames, so the
thresholds stayed. The guess that the cautious connectivity rule held the size up was wrong: the misses do.

## Roles under fading

With fades of a second, 600 nodes changed role 860 times in two minutes. A silent forwarder was replaced, returned, and one of the two resigned. Each change
took a hello from every neighbour, 0.06 a command in all, and the backbone sank from 41% to 35%, since it was chosen on lucky readings. Cost of `fades-3`:

| option | cost |
| --- | --- |
| as it was | 0.71 to 0.74 |
| a false alarm about one neighbour lengthens the patience with all | 0.70 |
| that, and a settled forwarder stays for a third of the misses, and joins for half as many again | 0.66 |
| only one that has joined since settling is held, for two minutes | 0.68 to 0.69 |
| **a settled forwarder resigns after two minutes of not being needed** | 0.64 to 0.65 |

The last row includes the dearer repeats of [budget.md](budget.md), as does the one before, and they gain up to 0.04 here. The third would thicken a backbone for good,
so it lost to a rule that only delays. None of the losers was committed.
