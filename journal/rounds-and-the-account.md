# One rule for the starts of collections, and a truer account

This follows [budget.md](budget.md) and [collections-in-step.md](collections-in-step.md). Figures are p99 to all nodes and cost. Each is one run, and one run's p99 varies by a tenth or more.
"Incident N" is a tuning incident. The instrumented trial, which logs every round, hop and ledger entry, is not kept.

## The problem

Light phases waited 2 to 6 s for a collection, in runs that ended at 0.52 to 0.55. With the wait fixed at 1.5 s, p99 was still 3.6 to 5.1 s. So half of it was not the wait: gathering took 0.5 s in the median, and 1.3 to 2.9 s at p99.

## The account

All ledgers were summed and set beside the true count. Errors are in frames a command, and a negative one makes the mesh look poorer.

| evening out | `steady-1` | bursty incidents |
| --- | --- | --- |
| as it was | -0.012 | -0.02 to -0.05 |
| each node earns for as many nodes as it pays for | +0.022 | +0.01 to -0.017 |
| **that, and reports are compared only after the symbol has earned** | -0.007 | -0.015 to -0.045 |

Evening out converges on a mean that is weighted by who speaks. Those nodes stand in dense spots and paid for more than one node each. Comparing half before the symbol had hidden that error with an opposite one, in proportions that vary by field.
The middle row is nearer the truth in incidents, but broke the cost at one a second (0.610 and 0.618). The last errs on the safe side everywhere. Against it, 1% of frames go unpaid in light air and up to 5% in busy air, so the incomes are 0.575 and 0.55.
At 0.585, `steady-1` ended at 0.600 and 0.585.

**The sample was far worse than the ledger.** At a post of twelve the consoles read -31 while the mean was +9, and the wait stood at 6 s in a spell that cost 0.49. The voters now set the wait, as the vote passes them.
The hub reads 13 to 31 under the mean, the next three voters up to 23 under, and the last within 6. So the later count for more. Clocks no longer carry a balance.

An exact count, summed along a tree, was not built. It needs about 29 bits in data frames, and would free the 0.02 to 0.04 that bursty runs still leave unspent.

The wait is now a single product of the rate, the size and the balance. The standing debt and the rule for short waits are gone.

## Why gathering was slow

The first guess was lost unicasts. A log of every hop showed nine in ten clocks arriving within 0.3 s, and 2 to 6% lost. Most slow rounds were ones in which **the hub and the consoles meant different starts**, and the hub called all twelve in turn:

- Each node went on from the last clock that it had given. One step's difference made another message the oldest.
- A new wait reached some consoles before they started, and others after.
- After a vote left out a message, the consoles repeated the collection, while the hub voted again without them.
- In a run's first collection up to six voters each took themselves for the hub.

| change, in the order made | what it gave |
| --- | --- |
| every start follows from the last outcome and the stamps; a new wait applies 1.8 s later; the hub's repeated vote is the same rule | at a fixed 1.5 s, `steady-3` went from 4.2 s at 0.555 to 3.7 s at 0.515, and its calls from 92 to 26. Four incidents: 4.7, 4.9, 3.9, 5.1 to 5.9, 4.3, 3.7, 5.0 |
| a console adds its watermark from before its young messages | the hub's hold at p90 fell from 0.26 to 0.05 s at one a second, and from about 0.5 to 0.1 to 0.4 s in four of five others. The wait changed in the same run |
| the first collection meets at the first voter | incident 14's debt after twelve commands was 0.3 frames, from 5.6. On a strip, several hubs still appeared; not traced |
| asks for a message that a flash names wait 0.3 to 0.6 s, and are spaced | on four slices, cost changed by +0.01, -0.02, -0.08 and -0.09 |
| collections end at two thirds of the usual rate | six hard slices went from 7.6 s at 0.725 to 6.6 s at 0.665, and most at posts. As a fixed rule it would sit on `steady-3`, so it applies only once the wait is long |
| a start that has had its vote gets another only after 1.5 s | not measured alone. Before, one slice had 38 votes in 45 s at a wait of 6 s |
| next hops start two steps apart on a slow modem | 500 µs and 50 µs at one a second: 4.4 s at 0.590 on a fresh seed. The cost was 1.32 |
| urgent and lone commands wait 0.56 s for 0.78, and the least wait is 0.85 s | urgent 3.2 to 2.3 s, `steady-3` 3.6 to 3.3 s for 0.01 more. It was chosen on the seed below. The least wait went back to 1.06 s, and the usual one from 1.8 to 2 s: a minute at three a second had cost up to 0.599 on eight seeds, and then 0.582 |

A hand-over by each node's own balance was dropped before it was measured: a post would leave collections while the relays still counted on them. A fixed grid of starts loses on paper, by 0.85 s at one a second.

All but the last row together, before [lanes](lanes.md) and with an income of 0.58:

| incident | before | after |
| --- | --- | --- |
| 4 | 7.0 s, 0.551 | 5.9 s, 0.564 |
| 14 | 7.8 s, 0.572 | 4.6 s, 0.555 |
| 18 | 6.3 s, 0.536 | 5.3 s, 0.529 |
| 20 | 5.9 s, 0.547 | 4.6 s, 0.535 |

## The first minutes at one a second

A wait that follows only the balance settles at a debt of 5 to 7 frames, which 300 commands absorb and 150 do not. Three fresh fields cost 0.612, 0.596 and 0.633 over their first 150 s; the last had only 0.8 commands a second.
A wait of 2.5 s that falls with the power 0.7 of the rate gave 0.589, 0.578 and 0.606, and `steady-1` of seed 301 took 4.4 s at 0.582. But one of eight seeds of the minute at three a second then took 5.4 s, against a limit of 5.
So the longer wait applies only below about 1.6 a second, and the first field costs 0.597. That story keeps its limits narrowly, at 4.91 s and 0.598 on its worst seeds. Why one seed is slow in every version was not traced.

## On a fresh seed, and what remains

Seed 301, with lanes and the new receipts. All rows are from before the longer wait at one a second, which adds about 0.5 s to the first. The last two are from before the least wait went back.

| case | required | measured |
| --- | --- | --- |
| `steady-1` | 3.7 s | **3.9 s**, 0.579; 4.2 and 4.4 s on two tuning seeds |
| `steady-3` | 2.8 s | **3.5 s**, 0.505 |
| urgent commands | 2.5 s | 2.3 s |
| `idle` | 2 s | **2.01 s**, at 0.08 frames a node a second |

- No batch of fresh incidents was run. Incident 12, on which nothing was tuned, went from 5.8 s at 0.560 to 6.0 s at 0.563.
- At one a second the wait is 2.1 to 2.4 s, and all else takes 1.3 s when nothing goes wrong. Only cheaper frames can shorten it. Hellos cost 0.04 there, and the spare voters' `held` 0.008.
- At three a second the median is 2.1 s, and a few slow rounds set the p99. They were not traced after the last changes.
- The hub is chosen by the voters' places alone. It can stand 16 frames from a post that holds every console.
- Leaving collections for a short burst, and coming back, costs about 5 frames a node.
- Clocks and votes cost what they did, and a run of a minute or less can still pass 0.6.
