# Consoles that keep restarting, or save slowly

Every source's clock is waited for, so one bad console is everyone's problem. Figures are the other consoles' p99 on seeds 1 to 5, with 600 nodes.

## A console that restarts every 5 s

In 1.0.0 the forced end that dropped a dead boot admitted the new one, which died in its turn. Penalties began only at the third admission. The p99 was 5.4 to 25.5 s.

| option | outcome |
| --- | --- |
| a penalty from the first restart | not built: an ordinary restart with commands waiting would pay it |
| a console with nothing to send does not ask for 10 s | built first. In an idle mesh it only puts off the swap, until a command stalls on the dead boot |
| **it asks, and says that it can wait; the leader leaves it out only if it has just stalled others** | built: one stall, and a p99 of 4.1 to 6.9 s |

The target was 6 s, and three of those five seeds missed it. With later changes to the transport, seeds 101 to 105 gave 4.6 to 5.2 s. What is left is that one stall. At five commands a second the transport holds clocks back, so the voters froze only 3.5 to 4.3 s after the death. Freezing as soon as the new boot asks
would save about a second. It was not built, since a copy of a running console's disk could then unseat the original.

Penalties also punished consoles for power cuts: after three in a row they waited 15 s. A quorum of restarted voters now pardons them. `power-cuts` resumes in 6 to 10 s, against 73 to 88 s in 1.0.0. That gain is shared with the
rebuilt transport; testimony alone, without either, gave 15 to 65 s.

## A card that takes 2 s a write

A clock cannot pass a stamp until its message is saved, so each command of such a console held everyone for 2 to 4 s.

| option | p99 |
| --- | --- |
| as it was | 5.9 to 6.3 s |
| send before saving | not built: testimony rests on the source's disk having every message |
| stamp ahead by the measured time of a write | 5.1 to 5.7 s. The first stamp of each admission knew nothing, so the console was dropped again and again |
| **also keep the measure across admissions, and stamp nothing during a write that cannot be foreseen** | 2.1 to 2.6 s |

Timing a write from when it was ready, not from when it began, cost a lone command one more sync, and was taken back.

The fault search then found ages that were too small: a command with no target counts its age from its stamp, which now lay ahead. Such a command carries the lead as seconds waited.

After each stall of a card, its console stamped its whole queue ahead at once, and the others then waited up to 2.3 s while that burst got out. At one fragment in ten slots they wait 1.5 s at worst, on 24 seeds. The price is that such a console sends 11 fragments a second at most.
