# Lifelines, the mix window, and hills that broadcast

Figures are the simulator's, one run each, with no slot plan unless said. Times are a run's calm p99 in seconds, unless said.

## The problem

Incidents with `sinr` or hills set the tail. For twelve of them, each command's time was split at its stamp, its first delivery, the median node and the last node. There were three kinds.

- **One to six relays behind a faint link.** The median node had a command after 4 s, and they after 30. Their supplier sent ten frames a second and a third arrived; in the worst field, one in a hundred. Admission then stopped the consoles for them.
- **A whole field at its limit,** from about seven long commands a second. Coding vectors crowd out the watermarks.
- **Hills are seldom the cause of their incidents' p99.** At light load it is the wait for a collection. At a peak the last nodes were mostly relays on the ground.

## The result, on seeds not tuned on

One build (`f3404946`), with each change switched off. Five scattered `sinr` incidents of 600 nodes, the first five of seed 8811:

| incident | neither | window | window and lifelines | confirmation: neither; both | cost: neither; both |
| --- | --- | --- | --- | --- | --- |
| 24 | 13.5 | 41.6 | 6.2 | 13.5; 14.3 | 1.25; 1.24 |
| 34 | 9.6 | 6.2 | 4.9 | 11.5; 8.6 | 0.79; 0.78 |
| 46 | 7.2 | 7.6 | 6.8 | 11.6; 13.2 | 1.24; 1.22 |
| 71 | 9.6 | 9.6 | 10.9 | 11.3; 11.3 | 0.93; 0.95 |
| 74, with a power cut | never | 5.4 | 5.1 | never; 22.1 | 2.20; 1.35 |

The median falls from 9.6 to 6.2, where 5 is required, and the worst keeps its 20. The power cut still takes 25 s to resume.
Incident 04 of seed 9513, which was tuned on, falls from 180 to 6.7.

**The gain is fragile.** At `7a14960b`, which has the slot plan among other changes, incidents 24, 46 and 71 took 5.4, 8.6 and 12.7, and incident 04 took 96.
There the faint relay fell behind in the rush after the cut, and did not catch up until the load ended.
Its supplier sent nine live symbols, which it could not use, for each one of refill. With repair first in hushed slots, that incident takes 8.4. Incident 24, the only other that was played again, went from 5.4 to 9.6.

`sinr-5` gains nothing, and misses its 3 s and 0.66. On seeds 8821 to 8823 it took 3.6, 3.2 and 2.9 with neither change, and 3.1, 3.5 and 3.7 with both. It cost 0.75 to 0.80 either way.

## The window

On weak links a symbol mixes the run of generations that helps most for the bits of its coding vector (`live/mix_window`). The busiest 35 to 40 s of four tuning incidents, median / p99:

| | scattered | scattered, 250 nodes | scattered, with a pocket | lake |
| --- | --- | --- | --- | --- |
| the first four that are lacked, widened | 11.3 / never | 6.1 / 9.3 | 5.8 / 9.4 | 3.4 / 4.8 |
| **the window** | 6.7 / 12.7 | 3.3 / 8.5 | 5.6 / 11.4 | 2.9 / 3.7 |

It does nothing for a node that hears nothing, as incident 24 shows.

## Lifelines

In silence even a link with half a decibel to spare carries some 80 frames a second. So a tenth of the slots, truly quiet, would carry eight commands a second.

A tree of strongest links would find every faint cut in advance, but needs a root, and must heal when nodes die. Instead a node asks for quiet when it has stayed behind a neighbour for 1.5 s.
The first version took one busy spell from 12 s to 4. Each later rule answers a trace:

| trace | rule | that spell |
| --- | --- | --- |
| In a field at its limit dozens fell behind, asked for quiet, and made others fall behind | one neighbour must lead all along, by a link under 15 dB, and the node has three firm links at most. One lifeline serves a pocket | 12.4 at first; no clean figure for these rules alone |
| A relay that heard one frame in five seconds was slow to learn that it was behind, and nobody heard it ask | a node or small group with only links under 8.5 dB asks in advance | 30 or never, to 6.4 |
| Other lifelines' frames drowned a link of 6 dB | such links have a hush apart | 28.5 to 7.9 |
| Admission stopped for a node that was already catching up | its backlog counts two fifths | 10.8 to 7.9 |
| Seven hops of quiet did not clear a link of 6.3 dB | up to 14 | 20 to 6 |
| The signal's noise moved the hops, and each rise costs a hello from all | the hops move only by over a quarter | not measured |
| Two hops left a link of 10 dB at a fifth of its frames | a hush that does not help grows by four hops at most | no gain there: that relay had rebooted, and was too far behind |

**A hush across a neck slows the whole field.** That was the wrong guess: quiet for every link under 10.5 dB seemed cheap. Four tuning spells, for links of 8.5 dB and more:

| option | 250 nodes | a pair behind one link | a pocket | a neck |
| --- | --- | --- | --- | --- |
| no lifelines | 7.9 | 29.6 | 17.8 | 16.9 |
| more slots for the supplier, and no quiet | 8.6 | 32.6 | 15.9 | 12.3 |
| one hop of quiet | 7.6 | 8.4 | 6.9 | 8.3 |
| two hops | 8.0 | 5.3 | 6.8 | 10.3 |
| two to four | 8.2 | 6.4 | 18.5 | 9.1 |
| one hop, and in advance under 10.5 dB | 9.2 | 4.8 | never | 8.1 |

It is two hops under 11 dB, and otherwise one. A narrower hush was worse on two spells of three. A floor of 8 a second under admission gained on two spells and lost on another, and was left out.

## Hills

Each of a hill's 150 hearers paid half a frame for each of its frames, since its list names one node, and took on its balance. That is mended. It gained nothing clear: 4.5 s and a cost of 0.636 before, 5.0 and 0.623 after, over four spells.

**A hill that broadcasts** is in `1c5d69d9`. At up to about 14 commands a second it sends each row some three times in its claimed slots, and those under it count on that.
Data frames fell from 0.42 a command and node to between 0.20 and 0.29 under one hill. Hills that hear each other collided in lockstep, until they drew lots for each slot.

| whole tuning incident | p99: off; on | confirmation | cost |
| --- | --- | --- | --- |
| lines | 6.9; 6.8 | 24.8; 26.1 | 0.608; 0.583 |
| lake | 7.0; 5.8 | 9.1; 28.8 | 0.562; 0.556 |
| even field with a peak | 5.7; 5.0 | 9.0; 6.4 | 0.484; 0.471 |
| the same, on a later build | 6.7; 4.4 | 7.4; 9.3 | 0.496; 0.461 |
| lake with restarts, on that build | 7.6; 7.8 | 7.8; 11.4 | 0.631; 0.683 |

It delivers about a seventh sooner, but confirms later in four runs of five, and one overspent further. So it was left out. Neither loss was traced. Receipts' acknowledgements ride on the frames that it saves, and silent forwarders may pass for absent.

## What is left

- **Peaks under hills.** A dense field with 22 slots carries 15 to 18 a second, and takes 14 to 17 s. Its busiest console has four slots, and spends most of them on repeats. With one repeat, none, or a longer patience it took 15.5, 19.6 and 17.3 s, so the field is the limit.
- **Overload on weak links.** Incident 32 of seed 1002 has two faint relays and necks. At 7 to 10 a second it collapses with or without lifelines, and their hushes make it worse for the other nodes: over 30 s until the first delivery, against 17. Restarts of a fifth of the relays at 7 a second take over 30 s too.
- **`sinr-30` is a lottery,** since admission's first rush can outrun one relay for good. Goodput over 40 s on three tuning seeds was 8.8, 0 and 0.4 with neither change; 8.5, 5.8 and 8.0 with the window; and 8.9, 0 and 5.9 with both. `6f80804c` had 10.7 and 0.9 on the last two.
- **Cost.** If other relays than forwarders value watermarks at 0.4 on weak links, `sinr-5` costs a tenth less, for 0.1 s of median. A light incident's p99 went from 3.9 to 4.3, so that was left out.
