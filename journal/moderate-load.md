# Real commands at 5 to 15 a second

## The problem

On the reference field, ten commands a second take 2.1 s. In incidents, such spells took 4 to 7 s if their commands had 180 to 220 bytes, and 2 to 3 s if they were short.
The trials played 22 to 30 s of single spells, forked from one warm-up. Their switches and probes are in `fb01777a`. One run's p99 varies by a tenth or more.

## Where the time went

| the same two spells, at 10 and 12 a second | median, s |
| --- | --- |
| as drawn, with the first and third change below | 2.1, 2.3 |
| no targets, and bodies as long | 1.7 to 1.9 |
| no targets, and bodies of 204 bytes | 1.6 to 1.7 |

Before any change, a mean symbol had 222 bytes and 2.4 generations, and left 63 bits for watermarks. A tenth of the frames went bare.
At a post, a voter's oldest clock was 149 slots old with receipts, and 97 without. The first guess was that riding receipts took the watermarks' room. That was wrong: keeping 120 bits from them gained nothing.
They took whole slots. A frame of receipts outranked the live frame, and a console at a post has one slot in 32.

The price was no lever either. At 10 to 12 a second, a fixed low price spent only 0.015 more and gained nothing, since the nodes whose frames matter already use all their slots.

## Each change

Five fresh spells of 9 to 14 a second, on 600 nodes (`make-incidents`, seed 7002), with [lanes](lanes.md) and receipts that are handed on, and before the new account. Cells are geometric means of seconds, and of cost.

| one change | median | p99 | confirmation p99 | cost |
| --- | --- | --- | --- | --- |
| none | 2.71 | 4.47 | 5.49 | 0.526 |
| a generation is mixed in unasked for 200 ms after its last news, not 600 | 2.41 | 4.09 | 5.08 | 0.514 |
| a console's or voter's own watermarks weigh 15, not 5 | 2.64 | 4.09 | 5.37 | 0.520 |
| a frame that leaves only for its watermarks mixes no long generation | 2.50 | 4.25 | 5.19 | 0.517 |
| receipts give way to a live frame, for one own slot | 2.55 | 4.06 | 6.10 | 0.526 |
| **all four** | 2.34 | 3.94 | 5.76 | 0.514 |

The fourth costs confirmation a tenth, and stayed because delivery is the main job. The gains do not add. The strip among the five still takes 6.1 s, and one field's p99 rose from 3.6 to 3.9 s.

## What failed

On tuning spells, while receipts still rode.

| idea | result |
| --- | --- |
| a clock weighs more on the way from its console to the middle voter | 4.12 to 3.80 s alone, and nothing beside the others |
| other relays than forwarders volunteer symbols, at half weight | the median falls by 0.15 s, for 0.025 in cost; p99 does not |
| frames of watermarks only, where no symbol is needed | the median rose from 2.6 to 3.2 s. Those blind symbols do help |
| one generation a symbol, as under heavy load | 0.03 cheaper at 12 a second, and slower at 6 |
| no unasked mixing at all; two generations at most; cheaper symbols; more room kept for watermarks | within the noise |
| receipts never ride once they have gone on | 5.7 s against 4.4, at 0.59 |

## What is left

- **Strips.** Voters stand five hops apart along the strip, so the fifth vote is 150 to 200 slots behind a voter's own. The others' are 500 to 900 behind, and never count.
- **The end of a busy spell.** Collections resume while messages wait, and withhold their votes. At a post that took 5 to 8 s. Letting those votes ride on gained little (4.12 to 3.91 s), and was not kept.
- **Each hop waits for an own slot,** about 25 times between a stamp and its delivery. Lanes do not help where floods overlap.
