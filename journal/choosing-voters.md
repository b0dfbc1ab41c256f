# Choosing and replacing voters

Nobody knows the field, every notice crosses the whole mesh, and a voter's silence may only mean that the transport is saving airtime.

## Who is lost

Replacing a voter as soon as its mark lags would replace live ones. So a source first posts a call, and a live voter answers it: a wrong guess costs two notices and no view.

At light load the transport hurries only five voters' marks, and the other four trail by up to a minute. Always waiting for 60 parcels or 90 s was built first, and failed the story in which
a fire takes a voter every 15 s. The long wait now applies only where trailing is seen: four voters behind at once, or one that is behind and yet advances.
Even so, a simulated fire at one command a second took five voters before any was replaced. Spare voters were then measured to trail by 17 s at most, so the long wait is 18 s, and a
new view no longer restarts it.

An idle mesh sends no marks, so it has a pulse. A heartbeat from each voter would be nine floods where the pulse is one.

## Who takes the seat

Hundreds are eligible, and a fixed chance of offering is either an implosion in a large mesh or a long wait in a small one. The chance starts at 1 in 2,048 and doubles every 0.6 s. In the
story with 200 nodes, no more than 10 notices stand at once. Restarting that delay at each new call starved a spreading fire of volunteers, so it now runs on, and offers outlast calls.

## Moving founders inwards

Founders drawn by lot were 7.7 hops apart on average on the reference field. Three rules were run on `idle`, with 600 nodes:

| rule | outcome |
| --- | --- |
| move any voter that a relay would beat by 1.5 hops | never settled: 8 plans of moves in 5 minutes. Distances to a new voter read as high as 28 hops until routes were learnt, so newcomers were moved again |
| move only founders | about 5.4 hops apart, but the last moves came 4 to 7 minutes after boot on two fields of three |
| only founders, in two rounds | about 6 hops apart, and done within 85 s of boot. Chosen |

The first two were not committed. Two volunteers cannot measure the distance between them, so each offer lists its hops to the nine voters, and two are taken together only
if some entry differs by three.

## Five hops apart

Moving founders inwards left them three hops apart, and a blast of a fifth of the field, aimed at them, stopped five of six fields. In throwaway trials with voters as near as their spacing allows, central blasts took a majority
in 87% of cases at three hops, 23% at four and none at five. Thirteen voters at three hops still lost most of them.

A volunteer knows its own distances, but not those between voters, so it cannot tell who is crowded. Voters now post theirs. One cost for a place replaced the separate rules for remoteness and spacing, and the planner
picks the best pairs of leaver and mover. Seeds 1 to 14 of the reference field for the placing, and 1 to 4 for the loads:

| spacing, and cost of a hop too near | most voters in any blast | mean distance | `steady-10` p99 | `steady-1` cost |
| --- | --- | --- | --- | --- |
| 3, 24 | not measured | not measured | 1.76 to 2.00 s | 0.563 to 0.570 |
| 4, 40 | 4, and 5 on two fields | 2,960 m | 1.87 to 2.09 s | 0.573 to 0.612 |
| 5, 10 | 3 or 4 | 3,440 m | 1.82 to 2.08 s | 0.575 to 0.630 |
| 5, 24 | 3, and 4 on two fields | 3,780 m | 1.86 to 2.14 s | 0.572 to 0.623 |

Five hops at a cost of 16 was chosen. It costs about 0.1 s at ten commands a second, and 0.02 at one. On seeds 101 to 120, `blast`, `fire-quiet` and a blast aimed at most voters all delivered everything, and no blast could take more than four. With a fifth of the relays dead from the start, one field of 20 was left with five within one blast.

What went wrong on the way:

- Three full rounds ended at up to 126 s, after the load had begun. Later rounds are now only for voters that are much too near, and most fields are done by 75 s.
- Offers stood for the whole view, so a distance that wavered caused a move minutes later. A round now closes after 15 s.
- In a field of 16 nodes the moves drove the voters into the corners, for nothing. A mover must be three hops from the rest.
- Each replacement after a fire allowed four more rounds, and one run had ten views of moves. It now allows two.

## Watching with no console on

In 1.0.0 only a source called lost voters, so five that died three minutes apart overnight stopped the order for good.

| option | outcome |
| --- | --- |
| each voter sends a unicast to the next every 10 s | not built: a new frame, and an estimated 0.01 more frames a node a second in every idle mesh |
| a pulse every 10 s (throwaway trial) | no quiet fire stopped the order, but it is five times the pulse's traffic |
| call any voter whose `held` has stood for 70 s, in every view | five false calls in ten idle minutes, since `held` moves only with the pulse |
| **the same after 100 s, only with no source; and a pulse every 12 s for three minutes after a loss** | built. Nothing changes in an idle mesh with a console: 0.086 to 0.102 frames a node a second on seeds 1 to 5 |

With no console, a limit of 70 s gave 26 false calls in nine minutes and 0.096 frames a node a second, which is why it is 100 s.

## The fire story's stalls

With its timing perturbed, 1.0.0 failed that story's bound of 10 s on 3 of 38 runs, by up to 12.3 s. Each stall began at about 128 s and met a voter's death at 132 s. In the one run that was traced, the fire had cut off a console,
and then burnt the leader of the forced end just after it proposed, which costs a whole round. A review had seen stalls over 40 s twice; 200 further runs of 1.0.0 did not repeat them. Now 0 of 40 such runs fail, and the
worst is 7.1 s. With other founders, 2 of 40 still reach 11 s.
