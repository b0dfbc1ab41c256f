# Quiet behind a hop, and eight rules fewer

This follows [slack.md](slack.md). Figures are the calm p99 and the cost, all simulated. The switches, the trace and the screen are in `00453cfb`, as a patch to `9b7aeb1b`. The change is `fe8d765e`.

**Bursts at two to four a second became about a tenth cheaper, and `peak` and `steady-3` quicker. The usual incident is still far from 4 s, and many small fields still pass 0.6.**

## Where the time and the frames went

Ten incidents of 600 nodes, traced in spells of 15 s.

| cause | seen | now |
| --- | --- | --- |
| In a burst most hops of a collection collide with a flood's frame. On 250 nodes a round took 170 frames or more, where a tree should need about 80. | on every field | up to half as many |
| The riding went on for 10 s after a busy spell, at the low price of its savings. That burnt 12 to 20 frames a node, and 40 after the peak. The next light spell then often had nothing, and waited 3 to 5 s. | 6 of 10 | mostly gone |
| A light spell that comes before any savings waits 3 s, and takes 4.3 to 5.3 s. | 2 of 10 | open |
| Riding in debt takes 4 to 8 s at 5 to 10 a second, on a strip and on a lake of 11 neighbours. The data alone takes 1.5 to 3.8 s to reach 95%. | 2 of 10 | open |
| A false report of absence, as a spell begins, brings a change of view for 6 to 7 frames a node. | 2 of 10 | not counted again |
| After a power cut, a testimony that lingers keeps all nodes comparing notices, at 0.17 frames a second each. | 1 of 10 | not mended here |

The last node of a collection was no great cause. It follows the flash's start by 0.5 to 1.0 s in the median.

## Sweeps on ordinary fields lost

The plan was one mechanism for all fields. One run each, of the first four on 250 nodes:

| | collections and riding | sweeps | sweeps and runners |
| --- | --- | --- | --- |
| lines, 2 a second | 7.1 s, 0.62 | 5.7 s, 0.83 | 5.1 s, 0.84 |
| a lake with crashing consoles | 5.7 s, 0.99 | 4.7 s, 1.00 | 4.0 s, 1.07 |
| scattered, 2 and then 8 a second | 4.9 s, 0.57 | 4.8 s, 0.59 | 4.6 s, 0.61 |
| a strip, 3.5 a second | 5.6 s, 0.80 | 4.8 s, 0.73 | 5.5 s, 0.77 |
| `steady-3`, 600 nodes | 3.7 s, 0.60 | 3.9 s, **0.72** | 4.0 s, **0.80** |

They are as quick with no tuning, but on a disc an outward sweep forks until it costs 0.8 frames a node, where a flash costs 0.35. Runners add up to 0.08, since the flood must follow them anyway. And sweeps know no urgent commands and no islands. Inward sweeps with a vote and a flash were not built: in calm air they cost what the clocks' unicasts do.

But the sweeps kept their pace in busy air, and that showed what unicasts lacked. A baton's neighbours keep quiet.

## What each change gains

Slices of 40 to 50 s at two to four a second, in bursts, one run each. The last field has 250 nodes. In the last column and in the screens, collections ran up to 8 a second. Stopping them at 6 was as quick on six slices, and 0.016 cheaper.

| before | two quiet slots behind a hop | and the riding ends at 4, not 2.55 |
| --- | --- | --- |
| 3.9 s, 0.592 | 3.5 s, 0.567 | 3.5 s, 0.515 |
| 3.5 s, 0.559 | 3.5 s, 0.534 | 3.3 s, 0.530 |
| 6.5 s, 0.768 | 5.3 s, 0.696 | 4.5 s, 0.609 |
| 3.8 s, 0.549 | 3.7 s, 0.526 | **3.9 s**, 0.494 |
| 5.9 s, 0.746 | 4.8 s, 0.721 | 4.5 s, 0.660 |

Two slices with a busy spell did not gain by the quiet: 3.6 to 4.2 s, and 5.0 to 6.2 s.

Then came three **factorial screens**. Each run switches a random half of the rules, and least squares give every rule's effect from all the runs. That tells twenty rules as well as pairs tell one, but it hides interactions. Cells are the change of p99 and of the cost in percent, with about their 95% margins. Light runs have up to 4.5 a second and no faults.

| change | 120 light runs, 250 nodes: ±4, ±1.4 | 42 light, 600: ±7, ±1.8 | 108 incidents: ±6, ±1.2 | |
| --- | --- | --- | --- | --- |
| no quiet | | | **+6.5, +4.6** | it stays |
| no quiet behind a hop that is only sensed | +1.6, +1.4 | | | it stays |
| no tree of consoles, but at posts | -2.4, -0.1 | -2.6, -1.2 | -0.7, -0.2 | deleted |
| votes do not count young messages | -0.7, -2.8 | -0.8, -1.4 | -0.5, +0.7 | deleted |
| mixes of 3, or 2, epochs for 7 | -3.3, -2.4 | -7.0, -2.4 | | deleted |
| a new wait applies at once | -0.3, -1.4 | | | deleted |
| no start is put off after a spell, or hastened by 16 messages | +0.6, +0.7 | | | deleted |
| late clocks get a vote at once | +0.2, -0.6 | | | deleted |
| overheard clocks start no console | -1.3, -1.0 | | | deleted |
| missing messages do not end collections | +0.3, -1.7 | | | deleted |
| no frame is owed for each row | +0.4, -0.5 | | | deleted |
| relays merge no clocks | +0.2, +2.2 | | | they do |
| no earlier watermark with a clock | +3.7, +1.0 | | | stays |
| no repeat where a flood is dying | +4.3, -0.2 | | | stays |
| a sensed frame, or flash, does not count as sent | +1.9, +1.7; +1.1, +1.5 | | | they do |
| the hub calls while watermarks ride | +3.3, +1.8 | | | it does not |
| last watermarks are no news at necks | +1.4, +1.7 | | | they are |
| no NACK on noise; none in a borrowed slot | +1.3, +0.9; -0.9, +0.2 | both: +4.3, +1.1 | | stay, for lone commands |
| clocks show the hub no start | -0.2, +0.9 | | | stays, for a flood that dies |

**The tree was a true trade-off.** With 32 consoles at two a second, one run cost 0.697 before, 0.642 with the quiet and the tree, and 0.685 without it. At one a second it saved up to 0.01.

## All of it, against the program before

Single pairs with the trial's switches.

| | before | after |
| --- | --- | --- |
| `peak`, two seeds | 3.45 s, 0.542; 3.42 s, 0.515 | 2.98 s, 0.501; 3.22 s, 0.445 |
| `steady-3` | 3.73 s, 0.579 | 3.12 s, 0.537 |
| `steady-1`, two seeds | 4.42 s, 0.600; 4.59 s, 0.564 | **4.67 s, 0.605**; 4.51 s, **0.584** |
| five short incidents, with busy spells | 5.4, 2.9, 5.2, 6.0, 3.5 s | **5.7, 3.4**, 3.7, 5.6, **4.2** s, at much the same cost |

[The peak's loss of 9%](first-changes-together.md) lay in the 15 s after it, which cost 1.40 a command, and now 0.82. That of `steady-1` is not mended. Its wait ignores the first four frames of savings, which is most of what such a run ever saves. That is the likely cause, and was not paired alone.

## What failed

- **Collections at every load, with the quiet.** At 5 to 7 a second they took a slow lake from 5.9 to 4.1 s, and a strip from 6.6 to 5.1. But a quicker field went from 3.6 to 4.9 s, and a small one paid 0.07. On incidents, running them up to 12 a second for 8 gave +4.1 and +1.3. So they still stop at 6.
- **And no haste beside them.** The median rose by up to 0.9 s, since hurried frames carry the data too.
- **Lanes up to 10 a second, with the quiet:** 5.7 to 7.3 s, at 0.67 to 0.91.
- **Spending more.** Most incidents end near 0.55, so this looked sure to win. On incidents, an income of 0.575 for 0.55 gave +4.2 and -0.4; a price that follows debts as gently as savings -1.9 and +0.7; six frames of credit for the wait -1.7 and -0.9; a longest wait of 3.3 s +1.2 and -0.9; cheaper first frames +0.4 and +1.1; and riding only from 6.5 a second +2.7 and -1.0. None left its margin.

## What stands in the way

- **Small fields.** Five of ten incidents of 250 nodes passed 0.6 under every setting, and only two runs of 600 nodes did clearly. A round's unicasts cost 250 nodes nearly what they cost 600.
- **Peaks and burns.** Of the nine incidents whose best run took over 5.5 s, seven had a peak, and the slower of the others a burn. There the last node's data takes 14 s, as it did before. One with a peak and crashing consoles took 87 s in its only run, and was neither traced nor played on the program before.
- **The data at 4 to 8 a second.** It costs 0.40 to 0.48, more than a lone flood, and takes three times as long. Forwarders have only the slots that a heavy load would leave them, and six lanes collide. A plan for the forwarders alone lies between the two, and was not tried.
- **One a second** needs a wait of 3 s, while a flood costs 0.36 and a round 0.7.
