# Idle slots go to whoever has a lagging neighbour

**A neck starved in empty air.** One rule now gives that air to the node with the queue, and a second lets a node be heard that has got nowhere. Necks carry about three times as much, and weak links a tenth more. The goals for weak links, hills and catch-up are still missed.

Figures are the simulator's: goodput in commands a second, and p99 in seconds. `e2027591` holds two throwaway builds as patches, with a switch for each rule, the scripts, and a probe that prints every node once a second. Sweeps warm a field once and draw the switches at random, so an effect is a mean over the others' settings. ± is one standard error.

## Where the time went

The fields are strips of 160 nodes that a fire all but cuts, with 20 a second offered.

| 11 s after the fire, on one field | |
| --- | --- |
| slots that each of the neck's two relays owned | 1 of 32 |
| slots in use around the starving one | 11 |
| symbols a second that the far side heard, and that were news | 50, and 2 or 3 |
| what a chain of relays could carry, at a third of the slots each and 30% loss | about 30 |

A minute later one relay had seven slots and the other two. By then the far side's consoles had been dropped, and its 74 nodes had leapt to a checkpoint. Their gap grew to 1,164 entries. So the earlier attempts, which all tuned the slot game, tuned something that is a hundred times too slow. A new plan would take as long, and its survey must cross the neck.

## The rule

A neighbour's **arrears** are the rows that its report lacks, each weighed by how long this node has had it. From 10 on, this node counts as heavily loaded, and may send in any slot that nobody uses at that neighbour. No state is agreed on, and it ends 1.5 s after the last such report.

| four fields, one run each | | | | |
| --- | --- | --- | --- | --- |
| before | 0.0 | 5.2 | 3.2 | 6.7 |
| idle slots, drawn by lot among all the laggard's links | 0.0 | 13.9 | 5.8 | 11.4 |
| and the dead are forgotten after 4 s | 13.5 | 15.5 | 10.8 | 12.0 |
| greedier, with the harm to others counted, and the dead only left out of the lists | 0.0 | 16.4 | 14.6 | 12.4 |
| and admission has an integral term, and slows sooner | 10.6 | 17.2 | 15.5 | 11.0 |
| and beliefs remember a joint rank | 17.1 | 15.4 | 17.6 | 12.2 |
| **a lot only among suppliers that hear each other, a starving node marks its silent links, and admission as before** | 15.7 | 17.7 | 17.5 | 15.3 |
| that, without [the second generation](batch-choice.md) | 11.2 | | 16.2 | 13.0 |

These are the tuning fields. The sweeps on 32 fresh necks, and on discs and hills, ran out of time and printed nothing. So the joint rank's own gain rests on four runs.

- **Silent links.** A relay behind a neck sees little load, so it never took the dead for gone. And removing a live one costs its hello. A mark in one hello costs nothing if it is wrong.
- **The joint rank.** With consoles on both sides, the two ends of a neck have equal ranks and different rows. A coding vector showed that, but the next report wiped it out. It changed nothing on weak links (−0.1 ± 0.2) or after a cut (−1.5% ± 1.9 of p99).

## It can run away

Each frame in an idle slot drowns somebody, who then lags too.

| tried | result |
| --- | --- |
| a third of the used slots too, from arrears of 6, with no harm counted | all four necks carried 0 |
| the neck's chance of 0.6 on weak links, with silent links marked | 4.2, where it was 11.6 |
| the same with no marks there, on five fields | 14.3, 7.0, 11.4, 11.3, 13.9 |
| a chance that falls as the air around fills | 8.4, 14.4, 0.0, 10.8, 14.9 |
| a chance of 0.24 there; 0.18 was taken, for slack | 12.7, 14.7, 12.7, 11.1, 15.6 |
| trusting a node that has just booted | After a quarter of the relays were emptied, the p99 of acceptance was 2.8 to 3.6 s, not 1.2 to 1.4. Its short list made nearly every slot look idle. Passing over such nodes gave 1.2 to 1.7 |

### Under a hill it does

The [joint comparison](second-changes-together.md) found `hilltop-40` collapsing on seed 942003. **This rule is the cause.** It had been tried under one hill of 200 nodes only, and with the first design. Goodput on 600 nodes, at `624acfa0` with switches:

| seed 9420.. | 08 | 09 | 10 | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | **0.0** | 20.5 | **6.2** | **16.3** | 21.8 | 21.2 | 20.9 | 21.9 |
| no node is stranded | 21.6 | 21.2 | 22.5 | **17.8** | 22.7 | **6.3** | 20.6 | 21.5 |
| no idle slots | 19.5 | 21.9 | 22.5 | 20.4 | 21.1 | 20.8 | 21.4 | 21.2 |
| none for a neighbour that hears a claim | 21.1 | 21.1 | 21.9 | 21.7 | 22.8 | 22.0 | 21.6 | 21.2 |

The runs ended 40 s after their load. By then the first two rows had under 1,900 commands everywhere on five and four seeds, and the last two on none. Seeds 942000 to 942007 mostly ran out of time, 942003 too in all but the first row. Three of them gave 19.2, 21.3 and 22.0 by the last row's rule.

The frames were not traced. A guess is that ground with only 22 slots lags everywhere at once, so that all take each other's. The last row is the mend, and is in the product: one more condition in `IdleSlots::is_laggard`, that the neighbour's `claims_heard` is 0. Played again on the product, with loads that are drawn a little differently, seeds 942008 and 942010 went from 9.9 and 2.0 to 20.4 and 17.9. It takes the rule from a neck under a hill, such as incident 11 of seed 77312, which was not played again.

**The mend tripped `NeckStory.AHillKeepsUp…`,** whose first seed went from 3.4 to 16.5 s. On 24 fresh seeds both builds missed twice, so that was luck. But on seed 470317 neither build ever got the load to one hill, and the retrial does not excuse that. The hill lacked 64 entries, and fetched none for 58 s, 35 of them in idle air.

The first guess was that all its neighbours served it at once, and collided. The frames showed that it hardly asked. A claimant has about two slots a second, and its hello never waits. That also held for a census's riders, so they took nearly every slot. Now only a hello that is due goes first.

| `NeckStory.AHillKeepsUp…`, p99 | before both rules | with both |
| --- | --- | --- |
| seed 470317 | never | 4.1 s |
| the worst of its eight seeds | 12.5 s | 5.0 s |
| 72 fresh seeds: the median, the worst, and those over 10 s | 4.5 s, 36 s and 6 | 4.4 s, 21 s and 6 |

So one seed in twelve still takes over 10 s. The hill then misses rows that are gone, as [below](#a-hill-that-nobody-heard).

## Weak links and admission

From 192 runs on 32 fields of 160 nodes with 30 offered, with the first design. The mean was 11.8, and effects are ±0.2.

| switch | effect | outcome |
| --- | --- | --- |
| idle slots from arrears of 12; of 30 | +1.5; +0.8 | kept |
| no gentle first second, cap on growth or slow start on weak links | +0.6 | those three were deleted. Three runs at 2 to 10 a second did not change at all |
| an integral term: the pace's ceiling falls while the backlog is high | −1.3 | left out. Necks did not need it either: 14.9 against 16.6 |
| admission slows 1.5 s sooner | −0.1 | left out |
| no hunger and no suppliers in the slot game | −0.7 | they stay. The guess that idle slots would replace them was wrong |

In 192 runs with a cut at the peak, idle slots changed p99 by +0.6% ± 1.9.

## A hill that nobody heard

Incident 1 of seed 930000 had gone from 51 to 90 s. After its power cut, the one supplier of three hills missed all the hellos of one. It went on serving the other two, and so sent in the slots in which the third reports. That hill lacked one row for 28 s, leapt over 449 entries, and refilled at 3 a second. A ground node with 27 neighbours did the same, since its only slot was jammed at all who could reach it.

A starving node could already say hello in the meeting slot. But under load nearly all are starving, so they collided, and a hill could not come at all. Now a **stranded** node starts first, and the others sense it.

| stranded means | calm p99 |
| --- | --- |
| before | 90.0 |
| a neighbour has held more for 3 s | 79.9: this time a hill missed a view, and so could read no report |
| **a neighbour has been ahead for 2.5 s, in view or commit point, and this node has not moved** | 6.6 |

Those are single runs. `NeckStory.AHillKeepsUp…` sets the scene on every seed: 12 to 38 s without both rules, and 3.5 to 5.6 with them.

Later draws took 27 s and more, for two reasons. Claimed slots lie in runs, so a hill could miss four meetings running: its supplier now listens at every one. And a node ceased to be stranded after 13 s, which a muted hill had used up: a claimant now stays so. Of 32 seeds, four took over 24 s with only the first mend. With both, one takes 12.5 s and one 24 s. In those two the hill is heard within a second or two, but has by then missed rows that are gone. It leaps, and refills at 3 entries a second beside the load.

## Whole runs

| | before | after | required |
| --- | --- | --- | --- |
| incident 22 of seed 77313, calm p99 | 39 to 90 s, on earlier builds | 11.7 s | 20 |
| incident 11 of seed 77312 | never, on an earlier build | **29.4 s** | 20 |
| `sinr-30`, fresh seeds 63101 and 63102 | 10.1 to 11.0, on other seeds | **11.9, 12.3** | 14 |
| `NeckStory.TheOneRelay…`, eight seeds | median 12.4 s; two never | 3.8 s; worst 7.5 | |
| three fields of weak links at 2 to 10 a second, p99 | 4.6, 3.3, 2.5 s | 4.0, 3.4, 2.6 s | |
| `band-01` and `band-02` of seed 6303, p99 | 10.3, 9.2 s | 8.4, 8.2 s | |
| `band-03`, where 87 nodes start late, four draws | 14.9, 17.4, 23.2, 17.8 s | **31.3**, 19.1, 17.7, 19.2 s | |

## Two stalls that were traced, and not changed

- **The refill story's seed 768367.** At `b68dc9ea` its voters are 16, 17, 28, 33, 36, 38, 40, 44 and 47, and the plot empties every fourth relay. That is five of nine, which stops the order by design.
- **Emptied consoles that get no entry for 22 to 45 s.** The simulator shows it too, with six emptied in turn at 8 commands a second. A console's loss stalls the order, and the rush that follows leaves no room to book slots. Nor may two book within two hops. The refill then gets 2 to 8 symbols a second, and servers spread those evenly over seven blocks. So the first 111 entries come together, after up to 35 s. A narrower window would bring the first entry sooner, but not the last.

## What stands in the way

- **Full air.** The rule only finds slots that are idle. `OpenBug.ThePeakIsCarriedThroughOneRelay` has a relay that hears two whole yards, and it gained nothing. On weak links the worst listener is drowned by senders that it cannot name.
- **Hills.** One tuning field still carries 21. The hill hears 22 symbols a second, and the ground's backlog is at its limit too, so a wider claim only moves the queue. Eleven slots were not tried.
- **Admission still swings behind a neck,** between a backlog of 100 and 380. Each burst makes a generation of 40 rows or more, which then crosses a dense field at 12 rows a second.
- **A leap is never cheaper than live rows,** if both must cross the same neck, and refill does not take idle slots by this rule. At light load a hill refills through three slots. Catch-up after a cut was not worked on.
