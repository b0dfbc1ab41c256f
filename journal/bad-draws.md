# Bad draws

## The problem

The same field was fast on one seed and collapsed on the next. `crowded-strip` gave 1.7, 1.8, 12 and 78 s, and never finished on a fifth seed. `weak-spur` gave 4.2 to 7.9 s six times, then 26 and 86 s.

The guess was that slots are chosen from a map of who should hear whom, and that nothing corrects the map by what arrives.

## The guess is partly right, but its cure gains nothing

Traces of the bad seeds showed starving nodes that received 40 to 60 frames a second. The frames arrived, but held nothing new. Only the spur has senders that the map lacks. Two of its relays jam each other without ever being read, and one link
delivered 3 frames of 26.

The loop was built all the same. Each listener reported the slots in which far less arrived than its list foretold, and choosers avoided them (1b59ca8, "Trial: report the slots in which nothing arrives").

| geometric mean of p99 | without | with |
| --- | --- | --- |
| `weak-spur` | 5.9 s | 6.3 s |
| `sinr` incidents | 11.3 s | 11.1 s |
| scattered fields at a peak | 3.1 s | 3.7 s |

As in [an earlier attempt](weak-links.md#slots), the harm probably just moves to another listener. It was removed. Once the causes below were mended, it was tried again on 60 seeds of `weak-spur`:
6 runs took over 6 s with it, and 4 without.

## The causes

| field | cause | cure |
| --- | --- | --- |
| `weak-spur` | the price stood at its ceiling, so a sole path moved only on NACKs | a sole supplier's frame is worth sending however poor its link: 2.9 to 5.1 s on eight seeds, from 4 to 85 s |
| `crowded-strip` | false claimants, a hidden gap in the backbone, and guests that never answered | [crowds](crowds.md) |
| scattered fields | a link into a sparse part had one clean slot or none, at little cost in the game | necks count six times as much |
| lines | two forwarders shared their only slot, and the gain from moving never passed the inertia | the inertia falls with the cube of the number of neighbours, below six. On 7,000 seeds of the fault search, recoveries over 120 s fell from 17 to 1 |

## What was left on the spur

[Later traces](unheard.md) found other causes than the one supposed here, for the spur and for a second mesh.

About one seed in fifteen still takes 6 to 22 s, and of the fresh seeds 101 to 108, two took 20 and 24 s. On a chain, three relays in a row fill the cycle between them. The next on either side must then use the same slots as the one three hops away, which is harmless unless that
one jams its listener unheard. Once the order stalls, all send in every slot, and the jam is complete. These were tried (1bdbd17, "Trial: cap a node's slots, or its frames by the load", and fa15390, "Trial: cap the slots of a node with few neighbours"):

| option | spur: runs over 6 s | elsewhere |
| --- | --- | --- |
| none | 3 of 32; 4 of 60 | |
| no more frames than twice the load, plus 8 a second | 2 of 32, and a third slower in the mean | |
| at most eight slots a node, not twelve | 0 of 32 | three narrow gates at 30 a second: 38, 15 and 18 s, against 34, 9 and 5 s |
| the same, only with five neighbours or fewer | 4 of 60 | |

Necks are commoner than unheard jammers, so the twelve slots stayed.

## Rival cures for scattered fields

Geometric means of p99 over 13 fields at a peak of 30 a second. Each group is one sweep, on one build.

| option | p99 |
| --- | --- |
| as the throwaway trial had it | 5.8 s |
| links count four times as much; sixteen times | 4.4 s; 4.4 s |
| a link counts by how far upstream its sender lies (570bb91, "Trial: weigh a link by how far upstream its sender lies") | 4.8 s |
| | |
| **links count eight times as much** (six in the end) | 4.05 s |
| and by direction too | 4.4 to 4.6 s |
| and no pockets | 4.9 to 5.2 s |
| and a neck's hardship is as steep as a listener's (654def8, "Trial: dead ends and steep necks in the slot game") | 5.9 s |

Two small rules stayed. A link to a dead end is no neck: bad draws fell from 6 in 32 to 7 in 72. A vacant slot counts as part of a pocket's supply, since no supplier can take a slot until a member has left it:
5.4 to 5.1 s, and 11.0 to 9.6 s with hills.

One steep game for weak links too would have been simpler. On `sinr` it took p99 from 16 to 21 s, and goodput collapsed. A lower price for slots there gained nothing and cost more.

## A second mesh

Another mesh on the channel was put down to the same guess. But its grid of slots is shifted against ours, so no choice of slots avoids it. In a simulation of two meshes of 16 on one spot, the longest wait was 42 to 62 s on six
seeds of eight. Sensing the carrier for 10 s after a frame that straddles a slot made it 3.3 to 5.2 s.
On a later build and 24 seeds, a wait passed 10 s in 16 runs without sensing, and in 4 with it (20 to 25 s). Senders that cannot hear each other are the likely cause; it was not traced.

## The worst of 80 fresh incidents

Four incidents of seed 1002 took over a minute. They were no better at `bb4926b`, before the last changes to prices and claims, so these throwaway trials looked for a cure and not for a regression. Each figure is one run's calm p99, in seconds.

| scattered fields with the `sinr` radio | 1002:32 | 1002:33 | 5:35 | 1:39 |
| --- | --- | --- | --- | --- |
| `bb4926b` | 148 | 50 | about 10 | 7.8 |
| as shipped | 200 | 89 | 14 to 68 | 10.4 |
| the budget's prices, with the former price of a slot and pace | 125 | 65 | 8.5 | 18.6 |
| the budget's prices alone | 186 | 70 | 8.1 | 9.6 |
| the air's price, three times as high | 184 | 78 | 86 | 6.1 |

| hilltops at a peak | 1002:6 | 1002:37 | 2:40 | 3:10 |
| --- | --- | --- | --- | --- |
| `bb4926b` | 150 | 81 | 60 | 4.7 |
| as shipped | unfinished | 71 | 48 | 31 |
| no asking for receipts while 40 messages wait | unfinished | 69 | 47 | 20 |
| and receipts wait four times as long for a ride | unfinished | 62 | 75 | 19 |
| no asking, and a backlog elsewhere does not keep the load heavy | 105 | 92 | 55 | 22 |

No price cures either kind, so none was adopted. In 1002:6 one hill reaches 247 nodes. The hills keep up, while a dense clump under them hears 20 frames a second and falls behind. It then refills very slowly,
in air that receipts and notices keep busy even after the load has ended. Untried: a claim that follows the load, and slots chosen from each listener's measured arrivals.
