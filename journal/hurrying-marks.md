# Hurrying marks at moderate load

## The problem

At 10 commands a second the median was 1.5 s, and p99 lay between 1.8 and 3.2 s. Sampling each node's marks showed that
data was not the limit: holding was only 2 slots older than the oldest clock. Clocks took about 7.5 slots a hop, the oldest was
85 slots old at a voter, and stability came 40 to 55 slots after that.

The slowest commands had another cause. Listed by time, nearly all lay in a load's first three seconds or its last.

## The start and the end

A load that began with a few slow arrivals was taken for light. Its floods went thin, errands ran through them, and some nodes fell
nine rows behind. Errands now stay off while a load is starting, and a brisk start is watched for 4 s in place of 2. At the end, a node that had
the last outcome no longer counted as draining, and valued a neighbour's ignorance too low to tell it. On eight seeds of 20 s,
these took the mean p99 from 2.51 to 1.79 s, and the worst from 4.89 to 2.05.

Answering a plea with only the pleader's oldest batch gave 1.77 s, within the noise, and was dropped.

At seven a second, nodes kept crossing the rate at which rounds end (p99 3.6 s, and 6.1 on one seed). With a gap between leaving and entering, it is 2.2 s.

## The middle

Forwarders use nearly all their slots, so the choice is which of the other relays' slots to use. Means of six seeds of 30 s, with the fixes above:

| leaves send | p50 | p90 | cost | frames that collide |
| --- | --- | --- | --- | --- |
| never | 1.57 | 1.74 | 0.495 | 14% |
| when their marks lead those heard around | 1.41 | 1.57 | 0.585 | 23% |
| the same, less what the frame would drown | 1.41 | 1.57 | 0.552 | 15% |
| **the same, with drowning counted twice and the saving spent** | 1.37 | 1.52 | 0.577 | 17% |
| also in slots that they do not own, where no forwarder is drowned (`d30f97f`) | 1.45 | 1.61 | 0.617 | 27% |

The last seemed sure to win, as it cuts the wait for a slot. But all who hear the same news pick the same free slot.

The old value counted a mark's advance since the node's own last frame, whatever the neighbours had said since. On three seeds the
lead gave 1.44 s where that gave 1.52. It serves forwarders as well as the old value did, so there is now one.

## Tried without gain

- More weight for the backbone in the slot game gained 0.05 s at 10 a second, and lost 0.15 s at 20.
- Voters two hops apart in place of three: p50 1.36 against 1.37 s. They gather around their own mean place, which lay 500 to 2,400 m from the field's middle.
- Spending 0.75 to 0.79 gave a p50 of 1.25 to 1.31 s, so money has little more to buy. The path from the farthest console through the voters to the farthest node is about 22 hops.
- Moving the most remote founders first, for smaller gains or in three rounds, gave a p50 of 1.34 to 1.38 s against 1.37, on eight seeds. That is too little to draw the voters closer for.
