# Followers and claims

## The problem

One relay on a hill took p99 from 2 s to 77 to 98 s, and to 50 s or more for the other 599. Roles followed how well a node is heard in quiet air, so the hill was a forwarder, and
made 208 neighbours think that they stood in a dense spot. Under load every slot collided there, and it received nothing. A half-deaf relay throttled every console in the same way.

## Options

Times are p99 on `hilltop` or fields like it. The first four rows are throwaway trials.

| option | result |
| --- | --- |
| nobody counts on a node that hears far worse than it is heard | the other 599: 2.1 s. The hill: 63 s |
| and its neighbours leave one slot in five to a host | the hill: 5 s, but only up to 13 fragments a second. With three hills at a peak, 36 to 68 s |
| and instead it claims twelve fixed slots for one supplier | three hills at a peak: 4.1 to 9.4 s. Of 25 incidents with hills none is left unfinished, against 7 |
| claims of ten slots; three slots for the claimant; hills that throttle admission | no better |
| **followers with claims** | 2.6 s, against 94.7 s with both switched off |

All claim the same slots, so a node in reach of several hills loses no more. A saved claim outlives a reboot, since under load a node could not find out again that it is swamped.

## How many slots

A claim must carry the whole load to the hill, and takes its slots from everyone in reach. On a strip, that is the whole width of the field.
The figures are geometric means of p99 (861603f, "Trial: smaller claims").

| slots | five open fields with three hills, at a peak of 30 | 23 whole incidents with hills |
| --- | --- | --- |
| 12 | 5.5 s | 16.9 s, and one unfinished |
| **10** | 8.0 s | 12.6 s |
| 8 | 13.8 s | |
| 6 | 27.8 s | |

Whole incidents decided it, at the price of a slower peak on open fields. Most of them differ little; the gain is in four that collapsed with twelve.

A post of twelve within a claim had eight slots left for all its relays. They now use part of the claim, and the hill loses those frames (5121158, "Trial: let a post ignore part of a claim").
Keeping eight slots of twelve clear took three such incidents from 20, 141 and 55 s to 7, 16 and 37 s. Single runs of these vary severalfold.

## What the traces added

- **A supplier must hear its claimant.** One at the edge of the hill's reach had neighbours that did not obey the claim, and lost the claimant's reports for 8 s. Suppliers are now ranked by how few
  claimed slots their neighbours use.
- **After a blackout, repair took every slot,** and hellos that named a supplier waited: 52 s. With a hello sure of one slot in five, and a swamped node's sure of the next, 3.3 to 5 s.
- **A rebooted supplier drowned its claimant.** It went on serving from its saved schedule, but no longer knew which slot was the claimant's, and heard none of 39 requests in 45 s.
  It now keeps the claimed slots clear until it hears the claimant again.
- **Beside a claim, twenty clean slots cannot be had.** Listeners there that want 14 gave a geometric mean of 9.6 s over fields with hills, against 11.6 s for 20 and 10.5 s for 11.
- **The edge of a crowd looks like a hill.** Its nodes hear far more than their outer neighbours do. A node that hears more than four claimants now claims nothing.

## What is left

On seeds 101 to 103, `hilltop` takes 2.0 to 2.1 s. The half-deaf relay itself takes 60 to 76 s, and the others 1.8 to 1.9 s.
A claim across a strip leaves it about 10 commands a second, so a peak or a blackout there still takes 20 to 90 s. A claim holds its slots even when the mesh is idle.

## Suppliers that fail

Thirty further incidents with hills showed three ways to lose a supplier.

| trace | cure | that incident's calm p99 |
| --- | --- | --- |
| After a fire the hill named dead neighbours, for 8 s each. Under load it cannot tell who lives | A new supplier gets 2.5 s, and the lost one's neighbours are tried last | 80 s to 7.9 s |
| One hill's new supplier drowned another hill for 10 s | Such a supplier is changed at once | 20 s to 3.9 s |
| A hill whose hello had not arrived was taken for a supplier, and its frames kept the claim alive for a minute | A supplier must admit to serving, or send twice in one cycle | 142 s; a rare draw |

These are single runs, on builds that differ in other ways too.

A rebooted supplier of two hills can still fill the slot of the one that it has not heard. Letting starving hills say hello in meetings mended that (5398d59b, "Let a claimant find a live supplier sooner, and reach one that cannot hear it").
But it drowned the meeting for hundreds, and a strip at a peak went from 21 to 29 s to 54 to 85 s. It was removed.

Two fields of 250 still take 43 and 46 s at a peak, and 9 to 29 s in other draws. In those that were traced, the hills keep up. They get 20 frames a second while the mesh under their claims carries 10 to 12. A claim that follows the load would return a few slots, and is untried.
