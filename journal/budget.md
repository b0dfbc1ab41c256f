# Holding the cost: one budget, one price

## The problem

Cost is a promise over the whole mesh, at every load, with hellos and repair included, and no node knows the
load, the loss or the mesh's size. The prototypes met it with a hand-set rule for each load, and the one
hand-over between two protocols that they tried cost a fifth of the goodput.

## Options

- **A fixed allowance for each forwarder.** The share of forwarders varies from field to field (and from
  32 to 50% between radios), so any fixed number is either wasteful or over the bound. Not built.
- **A ledger of the neighbourhood** (chosen). Each node earns 0.58 of a frame for each piece, and pays
  1 / (the sender's neighbours + 1) for each frame sent around it, counted from gaps in frame counters. The
  payments add up to the mesh's true count. Credit sets the price that a frame's value must reach.

Measured cost at 10 a second follows the earning within 0.02: 0.55 at 0.56, and 0.56 to 0.57 at 0.58.

## What the money is spent on

Forwarders alone, sending whenever they had anything to say, could spend only 0.47 to 0.55 at 10 a second. The
rest goes to other relays, whose news counts for a share of a forwarder's (seeds 2 and 3, 40 s):

| their share | p50 | cost |
| --- | --- | --- |
| 0 | 1.53, 1.67 | 0.47 |
| 0.1 | 1.49, 1.55 | 0.52 |
| 0.25 | 1.41, 1.37 | 0.58 |
| 0.6 | 1.34, 1.30 | 0.63 |

Even every slot in use (cost 0.93) only reached 1.49 s on an earlier build with voters placed at random. The floor
is the two crossings, at about 50 ms a hop.

## What mattered more than money

| change | p50 at 10 a second |
| --- | --- |
| first build: a symbol only when ranks show a need | 2.7 s |
| every frame that leaves mixes in the recent batches, and a neighbour's recipe shows what it has not seen | 1.85 s |
| news gains value as it waits | 1.68 s |
| voters moved towards the middle | 1.5 s |

The first row was a wrong guess: marks were suspected, but they were 0.45 s old on average while holding was 1.8 s
old. Where two floods cross, neighbours have equal ranks and different rows, so rank alone says that nobody needs
anything.

The slowest commands then had two causes. A busy console's first hop, in three or four slots chosen on a stale map,
sometimes took 2 s; consoles now own six while the air has room (p99 on the worst seed: 3.0 to 2.0 s).
And the last commands of a load took 3 s, because nothing earned credit for their final news.

## Debt

The first ledger forgot any debt beyond three frames, and `console-dies` cost 0.62 to 0.66. A debt of up to 25 is
now remembered and paid back at the highest price.

## Sharing the debt

The ledger was local, and spending is not even. Spots with many forwarders or a console sat at the deepest debt, which
forgets the excess, while the others spent their whole share. So 100 nodes cost 0.66 at 10 a second, and 600 nodes cost
0.60 to 0.62 at seven. Means of three seeds, as p99 and cost:

| option | 600 nodes, 10 a second | 100 nodes, 10 a second |
| --- | --- | --- |
| local debts, with the marks of [hurrying-marks.md](hurrying-marks.md) | 1.75 s, 0.573 | 1.29 s, 0.743 |
| leaves fall silent at the highest price | 1.78 s, 0.560 | 1.31 s, 0.713 |
| all marks grow dearer with a deep local debt | 1.92 s, 0.560 | 1.84 s, 0.637 |
| only consoles' and voters' marks do | 2.03 s, 0.567 | 2.12 s, 0.677 |
| **reports carry the debt, and neighbours even it out** | 1.77 s, 0.573 | 1.59 s, 0.610 |

A local debt cannot tell a dear spot in a thrifty mesh from a mesh that overspends, so each rule that held the small mesh
slowed the large one. A shared debt can, for four bits a frame. The price may then rise tenfold further, which replaced a
separate thrift for loads under eight a second. The middle three options were not committed.

## Loads that come and go

Eight quiet seconds used to forgive the debt, so a load that came in spells never paid for their starts and ends. A load's debt now stands for 30 s. On seeds 1 to 3 the cost fell from 0.70, 0.74 and 0.70
to 0.61, 0.62 and 0.63, and p99 rose from 1.9 s to between 2.4 and 3.2. Dropping the news of the commit point at a spell's end was slower (2.7 to 4.8 s against 2.6 to 3.3), so that stays.

**A wrong gain.** Arrears, which remembered what the debt's cap forgets, seemed to take 0.03 off the cost of the incidents (6181949, "Try watermarks in bare frames, arrears, and guesses that wear out").
They were repaying the hellos of the uncounted warm-up. With those forgiven, as many incidents were over 0.6 with arrears as without, so they went.

## A leaner share, tried last

At d2888cf nearly half of the fresh incidents cost over 0.6, so two smaller allowances were played on 33 tuning incidents. Each pair is the two figures of a share in `budget.cpp`.

| busy; collecting | median p99 | median cost | over 0.6 | `steady-10` | `steady-1` |
| --- | --- | --- | --- | --- | --- |
| **0.5, 0.08; 0.56, 0.025** | 5.49 s | 0.572 | 10 | 1.80 to 1.89 s, 0.56 | 5.8 to 6.5 s, up to 0.606 |
| 0.5, 0.04; 0.56, 0.015 | 5.5 s | 0.566 | 7 | 1.82 to 1.88 s, 0.55 | 6.0 to 7.3 s, up to 0.599 |
| 0.5, 0.01; 0.56, 0 | 5.6 s | 0.534 | 6 | 2.00 to 2.14 s | 6.7 to 7.5 s |

Even the leanest leaves six over, so the excess is not the budget's to give. The middle row may be a small gain, but it came after the audit and the final measurements had begun, and was not adopted. Neither was committed.
