# After a pause, heavy load mended nothing

Found by the tester of the bounds, in a drawn incident: a strip of 600 with three hilltops, and a power cut to all. The order took 64 to 95 s to resume, and p99 was 81 to 95 s.
Incidents 1002:6 (K40) and 1002:32 (K41) were taken to be of the same kind, and [three cures](../bad-draws.md#the-worst-of-80-fresh-incidents) by price had failed.

A throwaway probe printed each node's state once a second, and put every frame down to the rule that sent it. After the power cut, all 600 nodes stood at one commit point for 28 s,
with 360 messages waiting. They sent in every slot, and four frames in five were believed to help nobody. The voters then dropped eleven live consoles.

## Causes

| cause | fix |
| --- | --- |
| A generation's score falls to a third with each epoch past the holding, and a score under 0.02 was taken for no lack. After a pause every row lies dozens of epochs past the holding. So only the newest generation was sent, and the oldest, which the order needed, was never solved | Ages count from the first generation that has rows, and a plain lack is served whatever its score |
| A backlog anywhere kept every node heavy, while the same backlog had stopped the consoles. In `cut-at-peak`, a third of all frames were such empty ones | It keeps only a busy node heavy |
| Admission allows 140 to 380 fragments, which suits 30 a second. Under claims a field carries 12, so they outlast the 14 s for which rows are kept, and the voters' 20 s | A wait of over 5 s counts as backlog |

## What each gains

p99 in seconds, one run for each seed. Runs of one field vary threefold, so only the direction counts.

| build | the strip | 1002:37, hilltops at a peak |
| --- | --- | --- |
| before | 96, 76, 79 (seeds 1 to 3) | 55 |
| ages from the first row, alone | 37, 37 (seeds 1, 2) | 55 |
| plain lacks, alone | 38, 100 | 23 |
| both, and heavy only from ten fragments a second | 37, 104, 96, 63, unfinished (seeds 1 to 5) | 24, 68, 136 (seeds 1 to 3) |
| or with 30 messages waiting | 66, 76, 42, 52 (seeds 2 to 5) | 39, 71, 119 |
| and **a wait counts as backlog** | 37, 33, 48, 68 | 50, 21, 24 |
| or a backlog under a claim counts 2.2 times; not kept | 42, 33, 35, 77 | 77, 55, 64 |

The last two rows also waited for a node by the age of its oldest row, and not of its commit point. That was not kept, since a node that returns would then slow everyone.

On fresh seeds the strip went from 94 to 39 s, and stayed at 87 s on another, where a receipt was still missing at the end. On its own seed it went from 95 to 30 s, and the order resumes in 25 s.

Those runs took a node for busy with 30 messages waiting. Slowed consoles keep that many on their way, so in 1002:6 all stayed heavy at four commands a second, and drowned the clump that they waited for. It now takes 60:

| p99 | before all fixes | 30 | **60** |
| --- | --- | --- | --- |
| 1002:6, own seed and seeds 1 to 3 | unfinished in three of three | unfinished, unfinished, 80 | unfinished, 116, 25, 41 |
| the strip, seeds 6 and 7 | 87, 94 | 87, 39 | 38, 65 |

**Cost.** While the order stands for over 5 s under load, commands wait at their consoles, where they can expire, and not in the mesh.

## What is left

- **1002:6 is still unfinished on its own seed,** 60 s after the load. A clump of 11 to 17 nodes under a hill owns one slot each, hears 20 frames a second and leaps again and again.
  Once the load ends it refills, but only at about six entries a second, and no such run was played to its end: all refill different parts of the log, and each hears 25 symbols a second. Before these fixes, 452 commands were still on their way 240 s after the load.
- **1002:32 is one relay,** whose best link delivers a quarter of its hellos in quiet air, and 13 frames of 4,269 under load. Nobody hears it then, so nobody can make room. It had all 711 commands 45 s after the load.
- **Incident 2027:7 was no regression.** Its p99 had gone from 6.4 to 24.6 s since the last release. On three other seeds the release takes 85, 24 and 23 s, and this round's code before these fixes 126, 17 and 22 s.

Tests: `PausedOrderTest.*`, `RegimeStory.ABacklogInTheMeshKeepsOnlyABusyNodeHeavyAndDoesNotMakeItSo` and `Admission.AFieldThatCarriesLittleSlowsTheConsolesBeforeItsRowsAreDropped`.
`OpenBug.ThePeakIsCarriedUnderHilltops` and `OpenBug.ARelayWithOnlyWeakLinksKeepsUp` show what is left.
