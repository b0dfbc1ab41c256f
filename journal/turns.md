# Many consoles take turns

**With 64 consoles an overload stopped the order** ([the bug](bugs/many-consoles-jam-the-order.md)). **The cure below is not in the product:** the commit "Take the turns out again" removed it, for the first reason under "What is left". Its three rules apply among more than twelve sources. With twelve or fewer none does, and a peak of twelve consoles gave the same airtime, byte for byte. Nor do they apply at a node that hears two thirds of the sources. That bound is caution, and was not measured as the best.

- **(a) A mutual lag takes no idle slots:** the node lacks ten rows, most of its neighbours lack its rows, and the worst backlog is 100 or more.
- **(b) Turns.** Once several consoles contest the air, each assumes that all do, spaces its messages at random, and takes more only while the backlog is short. There is no floor for routine commands. An urgent one skips its turn about every 10 s, and otherwise has four shares.
- **(c) A post's consoles hear each other,** by their hellos, but for one in five.

Figures are the simulator's, on 81 nodes with 30% loss unless said, over 44 s. They are **single runs**, so small differences mean nothing. The commit "Try rules for many consoles in overload, each behind a switch" has the switches.

## Each rule

All 64 consoles get 20 commands of 1,000 bytes at the same moment. Seeds 101 and 102 were fresh. The last row is of the cure without switches, on a later base with other luck, and the others are the switches'.

| rules | delivered | longest stall, s | slowest urgent command, s |
| --- | --- | --- | --- |
| none (seed 1, 59 s) | 0 | 59 | never |
| (a) | 0, 0 | 44, 44 | never |
| (b) | 89, 99 | 13.8, 16.4 | 15.6, 17.0 |
| (c) | 0, 54 | 44, 37 | never |
| (a) and (b) | 97, 99 | 12.3, 15.4 | 13.1, 16.5 |
| (b) and (c) | 158, 150 | 5.0, 4.1 | 5.1, 3.3 |
| **all** | 137, 138 | 6.7, 5.4 | 5.3, 5.3 |

So (b) is the cure, (c) more than halves what is left, and (a) gains nothing here. It stays for the jams that (b) cannot prevent: with one long command at each console, the stall was 36 and 14 s with it, and 36 and 32 s without. That is weak evidence.

If only eight send, all three give 158 and 152 commands, and stalls of 3.6 and 3.4 s. On real processes, the tester's case delivered 486 commands in 150 s, and 711 with eight senders. The order stood for 3 and 4 s at most, and every "close" was accepted. Those two runs came before the last two changes under "What failed".

## Other loads

These are of tuning seeds, and of the switches at nearly their final values.

| case | before | after |
| --- | --- | --- |
| 30 short commands a second: p99 | 4.5 s | 2.4 s |
| the same on a strip of 120 nodes | 4.4 s | 3.9 s |
| 2,560 short commands at once on that strip: delivered; stall | 0; 44 s | 935; 4.3 s |
| the same among 32 consoles, and a fire leaves one relay | 153; 22 s | 530; 4.1 s |
| 20 a second at two posts of 16: p99 | 2.6 s | 2.6 s |
| one console sends 5 or 20 a second, or a long command now and then: p99, without and with (b) | 1.15, 2.23, 1.45 s | the same |
| **one console gets 20 long commands at once:** p50 and last, without and with (b) | 3.6, 4.9 s | **4.4, 6.7 s** |
| **25 a second, and a fire leaves one relay,** 32 consoles, five seeds, final code: share everywhere 20 s after the load | 100, 84, 100, 100, 100% | **96, 67, 98, 100, 83%** |
| the same: longest stall | 2.5, 8.8, 2.2, 4.3, 12.5 s | 4.5, **18.1**, 2.2, 4.3, 12.9 s |

The last three rows are the cost. Four or more commands that come to an idle console in the same slot start up to 1 s late, 0.67 s on average, since only so can it learn that it is alone. And a contest holds back more than a neck needs. Higher thresholds for short commands are the next thing to try there.

## What failed

| tried | result |
| --- | --- |
| Seeing rivals by their watermarks | Those of 64 sources take 2 s to come, and long fragments leave them no room. Stalls of 18 to 44 s. Rows name their sources within 0.3 s. |
| No stagger, and only one message until the others are seen | 64 long messages are already 320 fragments. With a stagger, that hold gained little, and slowed a lone burst. |
| A stagger of 0.5 s | Stalls of 10.0 and 6.6 s, against 6.2 and 3.7 at 1 s. 2 s gained nothing. |
| Telling a rush from the steady rate | That rate starts afresh after a lull, so it rose with the rush. |
| Ending a contest when no command has been ready for 2 s | A stalled order does that too, and then all stamped at once again. |
| One set of thresholds for all lengths | Low ones suit long commands (stalls of 3 s against 8), and high ones short commands. |
| Three urgent fragments free | 64 urgent queues stalled the order for 28 s. With one, 6 to 13 s. |
| (a) whenever the node itself lacks ten rows | Behind a neck the stall went from 4.1 to 10.9 s, and at two posts the p99 from 2.6 to 8.0 s. |
| (a) or (c) on weak links | At ten a second, the p99 went from 5.8 s to 16 and 24 s. Both are off there. (c) gained nothing in a dense field, and is off there too. |
| All three in one yard of 32 consoles | Two seeds of eight took a minute to finish a load of ten a second, where they had taken 2 s. The cause was not traced. The rules are off there. |
| A contest for a console with a few short commands, from a backlog of 260 | The likely cause of that. Such a console now enters none. |

## What is left

- **The story of 32 islands** (`LongStory`) ran far longer on two of its eight seeds than on the rest, and gave no figures in time. The other stories with over twelve consoles passed on all their seeds. Play that one with and without the cure, and then revert the removal.
- **One long command at each console in the same instant** stalls the order once, for 12 to 36 s. Only a delay of every lone long command could prevent it.
- **Long overloads on other ground.** On weak links, in a dense field and at two posts of 32, 27 to 55 commands reached half the nodes, with stalls of 11 to 16 s. On weak links and at the posts some nodes got none.
- Fields of over 180 nodes were not played.
