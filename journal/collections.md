# Cheaper collections

This follows [light-load.md](light-load.md), which calls a collection a round and a unicast an errand. Figures are p99 to all nodes and cost, on 600 nodes and
tuning seeds. Unless a commit is named, the rivals were throwaway trials.

## The problem

At one command a second, a command's own flood costs about 0.35 and hellos 0.04. The rest of the 0.6 must pay for collections, so the oldest command waits until enough
others share one. That gave 7.5 to 7.9 s at one a second, 3.6 to 4.3 s at three, and 5.3 s for a lone command. Only a cheaper or quicker collection can shorten it.

## What won

| step, at one a second with a fixed wait of 2.4 s | p99 | cost |
| --- | --- | --- |
| the outcome in frames of a fifth of a slot, asks to named neighbours, and calls for late clocks (`647a68a`, as are the next two) | 4.34 s | 0.618 |
| clocks merged along a tree of consoles: 132 unicast frames a collection, from 208 | 4.38 s | 0.595 |
| a vote that can leave out its youngest messages | 3.7 to 4.05 s | 0.58 to 0.60 |

Those were two kind fields. On two others the same wait cost 0.66 to 0.70, so no fixed wait keeps the promise, and the hub now sets it from the measured balance.
A collection still takes 210 to 230 frames for its flash, about 90 for asks and their answers, and 130 to 170 for unicasts. Placing voters five hops apart, so that no one
fire takes a majority, lengthened the vote from 18 frames and 0.18 s to 33 and 0.31 s.

Busy air now earns 0.50 and saves 0.08 (`96c233d`). That costs ten a second about 0.1 s, and buys shorter waits in the quiet spells of an incident.
Lengthening the wait at the first sign of debt made each such spell the slowest part of its incident, so only a debt that has stood for a minute does.

## Agreeing on the hub

Each node took the least remote voter by its own routes. But a voter's remoteness travels in rare, lossy hellos, and near-ties are common. In traces of twelve incidents of 250
nodes, about half had two or more hubs for long spells, each calling and voting, and three at times had none. Now each outcome names the next hub. On the incidents of one seed, those over cost
fell from 13 of 29 to 9, and the median p99 from 6.4 to 6.2 s. Rolling restarts fell from 0.74 to 0.64.

## What lost

| idea | result |
| --- | --- |
| flashing every outcome, those reached by chance too | storms of asks, 325 a collection. Flashing only those that the hub saw gained nothing |
| a console calls its own late children | no gain over the hub's calls |
| the next collection starts before the last outcome is known | needless votes, each with its flash. Removed in `351f977` |
| thinner floods: a first frame must help 5.5 neighbours | 5.1 s at 0.67; the misses cost more than was saved |
| NACKs at once, without waiting for the outcome | cost 0.71 |
| collections up to 8 a second | slower and dearer than leaving at 5 |
| leaving at 3.2 or 2.2 a second in meshes of 250 | on eight incidents, neither cost nor p99 moved beyond the noise |
| a ceiling of 2 s on the wait | an incident's median fell from 5.8 to 4.5 s, but a steady one a second cost 0.63 to 0.65. The cost is a promise, so it wins |

## Small meshes

With 150 nodes at one a second, collections cost 0.70 at 7.4 s, where flooding the watermarks cost 0.88 to 1.26. So they now start at 130 nodes, though no wait that we
allow keeps the promise there.

## What remained

[collections-in-step.md](collections-in-step.md) takes these up.

- The wait is still long. On seeds 101 to 103 at worst, one a second takes 6.7 s, three a second 4.0 s, and urgent commands 3.9 s. The targets are 4, 3 and 3 s.
  Those are less of a gain than the first table shows, because the wait must also pay for hard fields and for voters that stand apart.
- A load that lasts only a minute does not repay its start. Three a second on a grid then costs 0.65.
- Fades, rolling restarts and loads that come and go cost more than 0.6, as do many incidents of 250 nodes.
- A spare voter's `held` reaches the consoles only with the next outcome. After a load's end none comes, which is the likely cause of the floods of notices seen then:
  a needless roll call. They add about 0.02 to a light incident's cost.
