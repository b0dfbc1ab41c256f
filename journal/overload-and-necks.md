# Overload on weak links, necks, and a hill's claim

**Two rules were kept, and neither was the one that a trial had pointed to.** On weak links a true queue now takes every slot, as on clean ones. And under heavy load a dead relay's slots are free after 12 s, not 288. The goals for weak links, hills and necks are all still missed, and catch-up was not worked on.

Figures are the simulator's goodput, in commands a second, and ± is twice the standard error. A throwaway build (`90d94447`, which was played on older code) has a switch for each rule below. Its `bench/sweep.py` warms a field once, plays it with the switches drawn at random, and fits each one's effect. So an effect is a mean over the other switches' settings.

## Weak links

The trial had a second way to choose symbols, of 450 lines, with its own admission. Its finding was that a reported lack goes stale with the symbols that pass, and not with time. The plan was to put that into `beliefs`.

But weak links never reached that code: at any load only forwarders volunteered there, at a price. **Letting them take the clean links' path under overload brought nearly the whole gain.** Six fields of 200 nodes, with 30 offered:

| each on top of the last | mean | worst field | cost |
| --- | --- | --- | --- |
| before | 9.5 | 6.1 | 0.61 |
| a queue takes every slot, and hunger starts at a lag of 5 rows | 12.2 | 11.2 | 0.50 |
| **a pace of 17, not 14** | 12.9 | 10.6 | 0.51 |
| a neighbour's weight grows with its lag | 13.1 | 11.3 | 0.49 |
| a lack goes stale only with symbols | 12.4 | 11.3 | 0.51 |

On 600 nodes and the fresh seeds 8821 to 8823, `sinr-30` went from 7.4, 9.1 and 7.1 to **10.8, 10.1 and 11.0**, and its cost from 0.63 to 0.53. Those runs ended with their load. With the old pace it carried 11.0, 8.9 and 11.0. The trial had 10.7 to 11.9, and 14 is required.

Six `sinr` incidents of 250 nodes were no slower: calm p99s of 3.6, 4.6, 3.5, 3.5, 6.2 and 80 s became 3.6, 4.6, 3.5, 3.0, 4.5 and 57. The last, number 184 of seed 8802, has a fire and is not traced.

| with every slot in use | 96 runs on those fields, ±0.4 | 256 runs on 32 others, ±0.3 | 128 runs on a disc, of 34, ±0.5 |
| --- | --- | --- | --- |
| a lack goes stale only with symbols | +0.1 | **−1.2** | **−2.5** |
| hunger from 30 rows, not 5 | | **−0.7** | |
| hunger from 10 rows, not 30 | | | −0.9 |
| every slot whenever the load counts as heavy | **−0.7** | | |
| weights by lag | +0.9, beside milder ages | −0.1 | +0.4 to +0.7, but a cut's p99 rises by 0.7 to 1.3 s |
| each slot's chance from the signals | −0.7 | | |
| a milder preference for old generations | −0.8 | | |
| silence in a slot of little value | −0.3 | | |
| admission by the rows that a node lacks | | +0.3 | |
| a pace of 21, not 17 | | +0.2 | |
| generations stay 30 s | +0.2 | +0.1 | |
| patience with trailing voters | 0.0 | | |

A guess at why time wins: most of what a neighbour gets is never overheard, and time is the only measure of that. The trial's own formula has a term for it too. That formula was no better on four fields, 12.8 against 13.1. Choosing by `mix_window` under overload stopped two fields of four.

Admission is unchanged, since the other law's gain is within the noise. Whether it still swings was not traced.

## Necks

Two incidents of `make-incidents.py` were traced by their frames.

**Seed 77313, number 22: p99 105 s.** A fire leaves two relays that feed a third, and ten consoles of twelve stand behind them. For 80 s each of the three sends 5 or 6 symbols a second, in the two slots that it had before. A quarter to a third of their frames are notices, hellos and errands. The neighbour beyond the neck sends 11 to 14, and has nothing new. Eight commands a second are offered, so they wait up to 63 s for a stamp.

- The dead keep their slots. A relay's lease is eight hellos, or 288 s, and even an absent forwarder stays in the lists. So the slot game sees full air and second paths where there are neither.
- The plan stays too. A survey waits five minutes after the last plan, and for a load that is not heavy.

**Seed 77312, number 11: never.** The chain is four relays long, and lies under a hill, so it has 22 slots. Its relays send 1.5 to 8 symbols a second. Those beyond it fall out of the live stream, and notices and requests take over a quarter of the frames there. The refill is still under way at the end.

The tuning fields are 32 strips of 160 nodes, which a fire all but cuts, with 20 offered. The mean of 192 runs was 7.5, and effects are ±0.6.

| rule | effect |
| --- | --- |
| **under heavy load, a relay that is silent for 12 s is gone, if no live neighbour owns all its slots** | **+1.6**; on a whole disc +0.4 |
| hunger from 10 rows, not 30 | +0.7, but a disc loses 0.9 |
| a hungry node counts only its suppliers' slots, as a pocket | +0.4 |
| and each side of a node that joins two is a pocket | +0.2 |
| links with few neighbours in common weigh seven times as much | +0.1 |
| hunger names suppliers, as starving does | +0.1 |
| a node leaves the plan once its neighbours have changed | −0.1 |
| patience with trailing voters | −0.1 |

The first rule was kept. Single fields swing widely, and two of six others lost by it alone: 2.4, 4.1, 3.8, 12.4, 3.5 and 2.9 became 4.2, 2.1, 1.4, 16.9, 4.0 and 9.2. Of ten incidents with a peak and no fire, nine kept their p99, and one went from 16.5 to 18.3 s. Number 22's calm p99 fell from 90 to 39 s, in one run each and with other changes between. An earlier release took 48 s there, so that may be luck. Number 11 was not played again.

So a neck carries about 8 where its air allows 27. The game moves one slot a turn, and a neighbour gains nothing by leaving a slot before the neck has taken it. Weights did not mend that. Next, try a new plan at once, or let the chain claim slots as a hill does. The dead also still keep their slots at moderate load, and on weak links.

## A hill's claim stays at ten slots

| slots | 10 | 11 | 12 |
| --- | --- | --- | --- |
| ten fields of 200 under one hill, with 40 offered: mean | 21.4 | 23.8 | 23.2 |
| the worst of them | 20.0 | 21.7 | 19.7 |
| 15 incidents with hills, seed 8801: geometric mean of the calm p99 | 9.4 s | not run | 10.3 s |

With twelve, ten of the fifteen were slower. Among the worst, 17 s became 40, 40 became 49 and 19 became 25, while 55 became 28. A sixteenth was too long to play. A peak under hills is limited by the ground, which pays for the claim. Eleven is worth the same test, and so is a claim that grows only while the hill is the one that lags.

## Switching hard places off

Nothing was deleted. On three seeds of `two-hop-yard` and `camps`, p99 and cost were the same without doors, and without seizing a slot. On `weak-spur` they were the same without lifelines, their widening, the rule for the marooned, and suppliers. The rules seem never to act on those fields, so this says nothing of their worth. Use the stories' fields and scattered `sinr` incidents next. Pockets have [shown their gain](slots.md).

## Next

- Trace numbers 147, 242 and 42 of seed 8801. They have hills and only 250 nodes, and take 19 to 55 s.
- In `scenarios/make.py`, commands wait for admission in `incident-01` of seed 6101 and `incident-18` of 5101, with a p99 of up to 23 s.
