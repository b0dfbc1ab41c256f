# Mesh time

## The problem

Slots need neighbours' clocks to agree within the 370 µs between a full frame and the next slot. Nodes boot with random clocks that
drift by 40 ppm, any node may burn, and two parts of a field may each run for hours before they meet.

| option | why not, or why |
| --- | --- |
| a root, with a tree and rate estimates | needs an election, a repair when the root dies, and a rule for two roots meeting |
| average the neighbours' clocks | time could go back, and stamps follow it; two halves would creep together |
| jump to any clock heard ahead | chosen: no state but one offset, and merging is the same rule |

An idealised prototype of the chosen rule agreed within 1 s of the last boot. Taking time only from hellos there cut goodput from
16.3 to 9.9 a second, so every frame corrects the clock: it starts on the grid, and says by how many steps it was delayed.

A jump stops short by the timestamp's error. Otherwise each early reading would push the mesh's time on.

## What the first version missed

- A node that jumped told nobody. Its neighbours could no longer open its frames, so a merge would have crossed the field at one
  periodic hello a hop. A jump now owes two hellos, and a frame from a known neighbour that does not open owes one, with a backoff
  against replays. Two halves of 300 nodes that met 2 s before a load of 5 a second had a p99 of 5.9 s over the next 30 s.
- A jump could put the next slot inside the frame being sent. After a blackout that stopped a node on a broken invariant.

## Worse radios

With 1 ms of turnaround, and the node not told, every send started 740 µs late. Nobody's clock looked ahead, grids stayed apart, and
a load of 10 a second collapsed to a goodput of 3. The radio now states its timing. On one seed, over 20 s:

| radio | p50 | p99 | cost |
| --- | --- | --- | --- |
| standard, at that commit | 1.8 s | 2.8 s | 0.46 |
| 1 ms turnaround | 2.9 s | 4.5 s | 0.50 |
| ±200 µs timestamps | 1.9 s | 5.1 s | 0.49 |

A slow radio is deaf in the slots on both sides of its own, which the choice of slots does not model. It also cannot give way within
one delay step: at 2 a second errands raised its cost from 1.13 to 1.49 and its p99 from 4.0 to 5.9 s, so it runs none.
