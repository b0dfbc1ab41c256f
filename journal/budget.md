# Holding the cost: one balance, and a price for speed

## The problem

Cost is a promise over the whole mesh, at every load, with hellos and repair included, and no node knows the
load, the loss or the mesh's size. The prototypes met it with a hand-set rule for each load, and the one
hand-over between two protocols that they tried cost a fifth of the goodput.

## A ledger

- **A fixed allowance for each forwarder.** The share of forwarders varies from field to field (and from
  32 to 50% between radios), so any fixed number is either wasteful or over the bound. Not built.
- **A ledger of the neighbourhood** (chosen). Each node earns a share of a frame for each command, and pays
  1 / (the sender's neighbours + 1) for each frame sent around it, counted from gaps in frame counters. The
  payments add up to the mesh's true count, less 1 to 3%: lists of neighbours still name consoles that have driven off.

Spending is not even, so reports carry the balance and neighbours even it out. With local debts, the spots around consoles sat at the deepest debt, which
forgets the excess, while the others spent their whole share. Means of three seeds at 10 a second, as p99 and cost; the middle three were not committed:

| option | 600 nodes | 100 nodes |
| --- | --- | --- |
| local debts | 1.75 s, 0.573 | 1.29 s, 0.743 |
| leaves fall silent at the highest price | 1.78 s, 0.560 | 1.31 s, 0.713 |
| all watermarks grow dearer with a deep local debt | 1.92 s, 0.560 | 1.84 s, 0.637 |
| only consoles' and voters' do | 2.03 s, 0.567 | 2.12 s, 0.677 |
| **neighbours even out their debts** | 1.77 s, 0.573 | 1.59 s, 0.610 |

## Why that ledger missed

It kept a debt, savings and spells of load apart, and the debt set one price for every frame. At bb4926b, 26 of 57 unseen incidents cost over 0.6. Smaller
allowances hardly helped: the leanest still left 6 of 33 over, against 10. Arrears, which remembered what the debt's cap forgets, only repaid the uncounted warm-up
(6181949, "Try watermarks in bare frames, arrears, and guesses that wear out").

So every frame of 37 runs was put down to the rule that sent it, in spells of 15 s. In frames a node a command:

| | one a second | ten a second | 5 to 7 a second, in debt | a console dies at 2 a second |
| --- | --- | --- | --- | --- |
| forwarders' first frames | 0.33 | 0.21 | 0.16 | 0.24 |
| their repeats | 0.02 | 0.06 | 0.09 | 0.06 |
| leaves, consoles and voters, for watermarks | 0.01 | 0.27 | 0.14 | 0.09 |
| NACKs, asks and their answers | 0.04 | 0.01 | 0.10 | 0.68 |
| flashes and unicasts | 0.15 | | 0.02 | 0.08 |
| hellos | 0.04 | 0.01 | 0.01 | 0.02 |
| notices | | | 0.02 | 0.18 |

- **A high price saved nothing.** It held back first frames, which were then asked for. Answers rose as fast as the rest fell.
- **The end of a load cost 8 to 14 frames a node,** at a special low price, and so did every sharp fall in the load.
- **A dead console cost 18 frames a node,** two thirds of it in NACKs from nodes that lacked nothing. Each new message reset their back-off.
- **A debt of 30 was forgotten,** and a long command earned once for each fragment, where the promise counts it once.

## Two prices

A symbol now has a fixed price, and only watermarks follow the balance. With both held still, on three seeds:

| watermarks' price | ten a second: p99, cost | six a second |
| --- | --- | --- |
| 5 | 1.72 s, 0.607 | 2.9 s, 0.93 |
| 15 | 1.96 s, 0.480 | 3.1 s, 0.71 |
| 80 | 2.90 s, 0.397 | 3.6 s, 0.53 |
| 80, no leaves, dearer repeats | 2.97 s, 0.351 | 3.7 s, 0.46 |
| 5, no leaves | 2.58 s, 0.404 | 3.2 s, 0.59 |

That is a lever with a wide range. Hurrying costs the same each second at any load, so the price also rises as the load falls. Otherwise a spell of six a second
would burn the savings that a light spell needs, to shorten times that are not the worst. More weight for commit points, for holdings or for single clocks lay on the same curve.

The price stops at 25: on six dear incidents, 20 cost the same as 50, and was quicker. With the two prices and the quieter NACKs (958ec59d, "Keep one balance, and price only watermarks by it", in an
early form), 9 of 34 dear tuning incidents were over 0.6. The quieter NACKs alone took the cost of two dead consoles from 37 to 22 frames a node.

## One balance

A debt can be no greater than a limit that commands raise and time wears away. That one rule forgives settling, lone commands and a quiet minute, and keeps a
load's debt through a short lull. A rebooted node takes its first neighbour's balance whole.

**Evening out made the balance drift.** Summed over all nodes, it lost 0.04 to 0.06 a message. The first guess was that the nodes which spend most also report most.
Weighting each report by the time since its sender's last made it worse (0.04 to 0.10). The drift grew with the rate of evening, so it had to be one of timing: a report was
compared after its own symbol had earned the hearer a message. Comparing before gained as much as that lost, so half is now done on each side.

## The end of a load

On a line of 30 nodes, the last command of a spell took 6 to 40 s, with or without the special prices. A watermark far past the newest message was taken to be known after one frame, so its
wave died at the first loss, and the voters dropped a live console. Worst times of twelve seeds with six spells each:

| option | median | worst |
| --- | --- | --- |
| no special rule | 28 s | 58 s |
| forwarders repeat every 150 ms for 2.5 s, as before | 15 s | 52 s |
| a stale watermark in a NACK restores the lead | 25 s | 58 s |
| news until the mean lag shows that 97% know (e25ec7b, "Repeat a load's last watermarks until nearly all must have them") | 3.5 s | 4.6 s |
| **that while messages wait, and then only the commit point, counted for each neighbour and most behind a neck** | 4.0 s | 11 s |

The fourth kept itself going, since clocks move on while it lasts: one lone command cost 35 frames a node, against 2. The fifth now applies only at necks, since elsewhere it made a dead console dearer.
Over twenty seeds its median is 3.3 s, but three still had a command of 9 to 16 s. The last commit point has a low price of its own, which took `on-off` from 4.1 to 2.8 s for no more cost.

## The floor of a flood

A flood at light load costs 0.33, and its mending 0.04. With links that deliver two frames in three, a listener needs 3.3 senders to miss under 3%, which at twelve neighbours is 0.28 and
more at the rim. Overhearing tells a forwarder nothing of what a leaf received. Mixing three commands would need 2.6 senders each, but the last flood before an outcome must still be thick, so
holding fragments back was not built. Cost at one, and at three a second on two harder fields, with the wait left to follow the balance:

| option | one | three, bursty | three, degree 11 |
| --- | --- | --- | --- |
| as it was | 0.616 | 0.578 | 0.637 |
| a thicker backbone (half the thresholds) | 0.635 | 0.581 | 0.667 |
| a thinner one (2.5 times) | 0.632 | 0.633 | 0.690 |
| a first frame must help 1 neighbour, not 2 | 0.621 | 0.576 | 0.668 |
| it must help 3.2 | 0.612 | 0.563 | 0.636 |
| a repeat must help 2.5, not 4 | 0.631 | 0.620 | 0.656 |
| **it must help 8** | 0.619 | 0.563 | 0.622 |

One run at 3.2 left its last commands undelivered after 10 s, so the price is 2.5. Dearer repeats slowed single-file necks, so they apply only in collections. Less weight for a NACK or for a sole supplier, and more trust in forwarders unheard, gained nothing beyond the noise.

## Tried without gain

| change | outcome |
| --- | --- |
| in debt, a heavy load that comes in at under 12 a second leaves out frames that help few (170da89f, "Save frames while a backlog drains slowly in debt") | power cuts cost about 0.04 less, and nearly all stayed over. But the silence kept the intake low, and so kept itself on: two incidents went from 6 to 30 s and from 20 to 60 s |
| in debt, NACKs wait 350 ms for 150 | fewer answers, and no less cost on 17 dear incidents |
| no NACKs on the hint of noise | the same under load, but a lone command took 7.9 s for 2.3. The hint stays |
| forwarders need not speak when stuck, or after five fragments | `fades-3` took 7.4 s for 5.7. Both stay |
| collections earn 0.565, not 0.58 | `steady-1` cost 0.007 less, and no fewer incidents were over |

## What remains

At bcb36126, with the changes to collections, coding and slots of the same day, 10 of 56 unseen incidents (seeds 201 and 202) cost over 0.6, and the median is 0.54. The target is one in twenty.
The ten are two power cuts, four other faults and four calm runs. All have 13 neighbours or fewer, and five have 250 nodes. In the like runs that were traced, the balance was near the truth and every price was at its ceiling, so the excess is the floor's:

- **A power cut costs 80 to 120 frames a node.** About 25 are notices, and about half go while the consoles' queues drain, at 6 to 10 commands a second with every slot in use. That is past the debt's limit, and the cut loses the balance too.
- **Dropping a console at light load costs about 11,** half of it in notices. A few minutes of light load cannot repay two.
- **On small and long fields** unicasts take 0.15 to 0.3 a command, and collections fail more often.

On seeds 201 to 203, `on-off`, `console-dies`, `console-loop`, `targeted-3`, `heal-node` and `heal-region` all cost under 0.59. `fades-3` costs 0.60 to 0.62, `rolling` 0.57 to 0.63, `blast` 0.54 to 0.62 and `steady-1` 0.57 to 0.61.
Ten a second takes 1.80 to 1.97 s on six seeds, at 0.55 to 0.57. Its slowest commands are a load's first and last, and those that one poorly served node gets late.
`on-off` paid for its lower cost in time: 3.0 to 4.1 s, from 2.1 to 4.0.
