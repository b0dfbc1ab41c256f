# Borrowed slots: who may use them in busy air

## The problem

Spells of 5 to 15 real commands a second took 4 to 7 s in incidents. The guess was that the order was the limit: 25 hops of clocks, votes and commit points, each waiting for an own slot.
A probe followed every message to every node, in spells of 20 to 38 s that were cut from tuning incidents. It and the rival designs are in `69e888ec`. Every figure is one run, and a run's p99 varies by a tenth or more.

Slots of 8.85 ms from the stamp, as the median / the 98th percentile:

| until | lake, `bursty`, 12 a second | the same, 6 | post of twelve, 12 | strip, `bursty`, 15 | post of five, peak |
| --- | --- | --- | --- | --- | --- |
| 20 nodes have solved it | 21 / 104 | 18 / 82 | 35 / 134 | 20 / 113 | 61 / 229 |
| five voters have it and all earlier | 109 / 195 | 81 / 143 | 125 / 219 | 107 / 185 | 179 / 296 |
| five voters have every clock | 110 / 183 | 137 / 196 | 123 / 245 | 119 / 152 | 144 / 236 |
| votes meet | 163 / 258 | 190 / 258 | 180 / 300 | 162 / 223 | 231 / 364 |
| the last node has it and all earlier | 192 / 291 | 163 / 235 | 188 / 298 | 283 / 439 | 276 / 377 |
| the last node delivers | 218 / 316 | 256 / 446 | 231 / 354 | 295 / 443 | 324 / 458 |

- **From 10 a second the guess was wrong.** The data alone takes four fifths of the time or more. The order is the limit only at 6.
- **Most of the tail is there by the twentieth node.** At a post, commands in a row queued for one slot in 32, for up to 118 slots. A lone console sent within 32, but 105 passed before twenty nodes could solve its mix.
- **`bursty` showed no cause of its own.** From 6 a second, its steady spells had a p99 of 2.8 to 4.1 s, and those on `disc` 2.9 to 3.2. All three strips among the tuning incidents happen to be `bursty`. Three busy spells and a peak, played on both radios, had a p99 of 2.7, 3.6, 2.5 and 4.4 s with bursts, and 2.5, 3.7, 2.8 and 4.5 without. Two light spells had 5.9 and 4.9 against 6.2 and 3.5, and cost 0.02 and 0.12 more. So bursts harm collections, if anything.
- **The 5 to 7 s** lie in a spell's first and last seconds, and at 3 to 6 a second, where collections hand over.

The floor is one slot a hop, or about 30 for the whole way. Watermarks take about five a hop. Letting every node send in every own slot cost 0.76 and 0.92, and gave medians of 1.8 and 2.5 s against 2.0. So air is the limit, more than the budget.

## Options

Cells are delivery's median / its p99 / cost. Compare only within a table.

**Unicasts beside the riding watermarks.** Consoles send their clocks to the hub on a beat, and the hub's tally goes round the voters, or to four at once. Nothing is withheld, and the outcome rides.

| | 12 a second | 6 a second |
| --- | --- | --- |
| none | 1.9 / 2.8 / 0.535 | 2.2 / 3.3 / 0.599 |
| clocks every 40 slots, and a round | 5.1 / 7.5 / 0.728 | 3.7 / 5.0 / 0.823 |
| the same, to four voters at once | 5.0 / 7.9 / 0.712 | 3.9 / 6.3 / 0.883 |
| only the clocks | 4.8 / 6.2 / 0.683 | 3.7 / 5.0 / 0.809 |
| only the round; only the four | | 2.5 / 3.6 / 0.615; 2.8 / 4.1 / 0.644 |

On paper this saved a third. But a listener's air is busy in a third to a half of the slots, so acknowledgements are lost, and each repeat drowns data. A clock took 150 to 200 slots to the hub.
The trial had no tree of consoles, and its first three rows allowed five times the usual repeats. Slots that are kept free for such frames were not built.

**Watermarks valued by direction.** Outside the voters' ring, a clock or vote counts, for price and for room, only while it flows inwards. Geometric means of four spells:

| | without | with |
| --- | --- | --- |
| inward clocks twice, votes three times | 1.97 / 3.27 / 0.539 | 1.92 / 2.98 / 0.556 |
| a tighter ring, and clocks in it at half | 1.89 / 3.21 / 0.531 | 2.11 / 3.32 / 0.486 |

That only trades cost for time. Voters five hops apart span most of a field, so six to nine nodes in ten lie inside the ring. An oracle that gave every frame all watermarks for free took just 7 to 22 slots off the median, which bounds any shorter code.

**Consoles borrow slots,** which was chosen. A console sends each fragment alone, one to three steps late, in any slot whose carrier is clear, and repeats it until a relay names it.
Where four or more stand together, their clocks go likewise in frames so short that several fit a slot, and they leave their own slots open to each other.

| step, at two posts of twelve | 250 nodes | 600 nodes |
| --- | --- | --- |
| own slots | 2.0 / 2.9 / 0.544 | 2.2 / 3.2 / 0.475 |
| the ten clearest slots by the hellos, without sensing | 1.7 / 3.6 / 0.569 | 2.0 / 3.9 / 0.493 |
| twelve, with sensing, and whole lists of watermarks | 1.8 / 3.0 / 0.559 | 2.1 / 3.5 / 0.472 |
| the same with short clock frames | 1.6 / 2.4 / 0.554 | 1.8 / 3.0 / 0.481 |

On four spells, the best 12, 20 and all 32 slots gave a p99 of 3.63, 3.07 and 3.13 s, so the ranking went.

## On fresh fields

Six spells of 7 to 12 a second on 600 nodes (`scenarios/make.py`, seed 9137), with borrowing switched off and on. Geometric means:

| | median | p99 | confirmation p99 | cost |
| --- | --- | --- | --- | --- |
| off | 1.99 | 3.36 | 5.35 | 0.493 |
| fragments only | 1.83 | 3.22 | 6.00 | 0.499 |
| **and clocks at posts** | 1.77 | 3.22 | 5.29 | 0.504 |

Nearly all of the gain is at the two posts of twelve, from 2.2 / 3.9 to 1.6 / 3.2 and from 2.4 / 3.2 to 1.9 / 2.9. The two fields with no post gained nothing, and one's p99 rose from 4.1 to 4.5 s.
In all six, the slowest command now lies in the spell's first or last five seconds. Between those, none took over 2.9 s.

**Whole runs did not gain in p99,** since their slowest commands come at 3 to 6 a second or in a peak. With the same seed:

| | off | on |
| --- | --- | --- |
| incidents 2 and 4, with posts of five | 1.6 / 3.2 / 0.493; 2.2 / 4.1 / 0.484 | 1.5 / 3.1 / 0.500; 2.1 / 3.9 / 0.487 |
| incidents 5 and 10, with posts of twelve | 2.7 / 6.6 / 0.415; 3.2 / 6.8 / 0.592 | 2.4 / 6.9 / 0.419; 3.0 / 6.8 / 0.597 |
| `steady-10` | 1.5 / 2.1 / 0.565 | 1.5 / 2.1 / 0.566 |
| the p99 of `peak`, also on the next two seeds | 2.9, 3.9, 3.5 | 3.3, 4.0, 3.2 |
| that of `post-peak`, on those two | 4.5, 4.3 | 4.5, 4.1 |

Real processes were not measured.

## What failed

| idea | result |
| --- | --- |
| receipts borrow slots from their first try, where a quarter of the neighbours at most hear a forwarder | confirmation gained 0.5 and 1.3 s on two spells, and a third fell apart, at a cost of 0.81. With half, all four did. It was a few lines, and is not in the trial |
| consoles borrow during collections too | the story of three commands a second went from 3.2 to 6.0 s on one seed. Probably a lone fragment mends no earlier flood |
| a console borrows whenever it does not collect itself | on another seed, consoles that had lost trust in collections borrowed while the rest went on: 7.4 s at 0.617, against 3.3 at 0.559. So it also takes five fragments a second. The fresh figures are from before that rule |
| a lone console borrows for its clock | 2.94 s against 3.04, which is noise |
| consoles borrow at peaks | p99 5.9 s against 5.5 over four peaks. The fragment leaves sooner, and reaches twenty nodes no sooner |
| whoever hears a console volunteers its symbols | at a post the median rose from 1.7 to 2.1 s, and the clocks came 40 slots later |
| clocks count as news for 120 slots past the newest message | 1.89 s against 1.91, for 0.017 in cost |

## What is left

- **Peaks** are not quicker. In two of four, 95% of the nodes had delivered by 2.6 s, and the last few took 3.3 and 4.6. They lack clean slots.
- **Receipts** come a second after delivery at the median, and 3 to 4 s at the 97th percentile.
- **Not built:** slots ordered as waves, and another choice of voters.
