# Keeping collections in step

This follows [collections.md](collections.md). Figures are p99 to all nodes and cost, on tuning seeds. The switches for the rivals are in `e5a8071`, "Trial: collections on a fixed beat, and their rivals";
those without a switch there were throwaway trials. One run's p99 varies by 0.5 s, and the geometric mean of twenty incidents by about 0.15 s.

## Where the seconds and the frames went

Each stage of each collection was traced. Cells are the median, p90 and p99 over commands, in seconds.

| stage | one a second, before | after | incidents, before | after |
| --- | --- | --- | --- | --- |
| planned wait | 2.3, 3.7, 4.4 | 2.0, 3.2, 3.8 | 1.4, 2.4, 3.2 | 1.1, 2.0, 2.9 |
| clocks reach the hub | 0.39, 0.77, 1.1 | 0.34, 0.57, 1.1 | 0.76, 1.5, 2.2 | 0.70, 1.2, 2.1 |
| vote | 0.32, 0.46 | 0.35, 0.56 | 0.36, 0.59 | 0.40, 0.92 |
| flash reaches 95% | 0.30, 0.40, 0.52 | 0.33, 0.43, 0.55 | 0.47, 0.75, 1.1 | 0.40, 0.60, 1.0 |

The two sets of incidents differ, so their columns show only the shape. In the first, the slowest commands that were not in a busy phase were about 35% planned waits, 35% commands ordered by riding watermarks at a light load
(weak links, chance majorities and failed collections), 20% changes of regime, and 10% slow stages.

| frames a collection, at one a second | measured | floor |
| --- | --- | --- |
| flash, asks and their answers | 184 + 40 + 22 | about 245: a bare backbone of 120, and 2.5 for each of the 50 nodes that it misses |
| clocks, with acknowledgements and calls | 100 | 45 to 55 on a perfect tree |
| vote | 28 | 26, with voters five hops apart |
| spare voters' `held`, and fragments that were asked for | 14 + 12 | |

The floors are estimates. So a collection is within a fifth of its floor, and 3.6 commands must share one. With 1.3 s of stages, even a constant wait gives about 4.4 s. **Four seconds needs a cheaper data flood or rarer hellos:** each 0.01 saved there is worth 0.2 s.

Above about three a second the limit is another. A flood reaches 90% of the nodes in 1.0 s, so young messages are missing at the voters. And floods drown unicasts: a hop takes 2.3 frames and three slots in bursty load, against 1.5 and 1.4 in free air.

## What won

| change | what it gave |
| --- | --- |
| a console gives its watermark as of the start, and needs no second, earlier one | the earlier one then changed nothing (5.2, 5.1, 6.0 s without it; 5.2, 5.3, 6.0 with), and went |
| consoles at a post send in turn, with what they overhear | 58 frames of clocks a collection at a post of twelve, from 265 |
| the hub calls one console at a time | calls at once had jammed the hub for seconds. With no calls at all, one a second takes 6.2 to 7.6 s against 4.9 to 6.0 |
| a console notices that its parent has handed its clock back; a flash that changes the wait does not count on passing floods | together, clocks in quiet spells of four incidents took 0.35 to 0.67 s, from 0.6 to 1.0 |
| voters withhold their votes from other frames, and a forwarder flashes an outcome that came on a flood | the last node's p99 fell from 1.4 to 0.4 s behind the rest with the second, and was 2.3 s without both. In incidents neither shows above the noise |
| an urgent command is known by its stamp, so the hub calls nobody | calls fell from 31 to 3 frames a collection in `urgent-1`, and its urgent p99 from 3.5 to 4.5 s to 2.8 to 3.3 |
| balances even out faster during collections | see below |

**The balance that the hub saw was wrong.** Around consoles it read 5 frames under the mesh's at one a second, and 20 under in incidents, so waits of 4 to 5 s were announced in runs that ended at 0.55.
Evening out by 0.2 a report removed that, but the common level then wandered by several frames, and the cost with it. The share that we took lies between.

**Real processes** took 7.7 s at 0.626, with 0.089 in unicasts against the simulator's 0.062. A process gets a slot's frames only as it wakes for the next. A frame could move its clock by microseconds,
the wake then lay in the past, and the node planned for the slot after. So next hops missed their turn. With that mended, one build gave 0.089 on processes and about 0.09 in the simulator, with a shorter wait.

## What lost

| idea | result |
| --- | --- |
| **a fixed beat** from about two a second, so that no console need see a message to start | three a second took 3.4 to 3.9 s at 0.55 to 0.58, and without it 3.5 to 3.7 s at 0.54 to 0.56. Incidents: 4.69 against 4.58 s. Empty beats and changes of period cost what the shared start saved |
| no tree of consoles | the same in incidents, but 0.6 s slower at one a second |
| asking when a long frame may have hidden the flash | 30 to 180 more asks a collection, and no gain |
| a next hop that gave way to a flood tries again in the next slot | 19 frames a clock either way |
| more repeats allowed near the hub | unicasts kept the hub's surroundings jammed for 5 s into a busy spell |
| leaving collections at 4 or at 6 a second; wide hysteresis | no gain. With wide hysteresis the hub left while the relays stayed |
| not asking for an outcome's young messages | no loss under load, but a lone command took 9.5 s. Restored |
| counting any flash as a hub's word | two voters each left the collections to the other for a minute, since flashes from floods kept both content |
| a wait of at most 2.2 s, which debt lengthens less | incidents 4.2 against 4.5 s, but one a second cost up to 0.62. The promise wins |

Each part of the flash and the asks was switched off in turn, on four seeds at one and three a second. Repeats of a flash never happened, and went. The rest stayed:

| without | effect |
| --- | --- |
| never passing over a neighbour with no other source | the last node's p90 is 0.76 s behind, against 0.24 |
| counting a sensed flash as heard | 18 more flash frames |
| asking again after a lost answer | p90 0.65 s |
| asking when a neighbour is ahead | p90 0.41 s |
| naming the neighbours that seemed ahead | 3 to 5 more asks, and about 0.01 in cost |

## Not built

These are sums of measured parts, not runs.

- **The outcome rides the next command's flood.** A flood covers the mesh 0.6 to 1.2 s later than a flash, and at one a second only 63% of collections would find one. Holding floods back for it nets about 0.5 s, with the failures of ordering first ([light-load.md](light-load.md)).
  A throwaway trial that ordered first reached 3.3 s at one a second, kept the cost on three fields of six, and lost from 1.5 a second up. Another, with one keeper of all clocks, reached 2.0 s, but is not DRIFT.
- **Clocks promised ahead.** A promise to time T moves the console's next stamp past T, so it is the same as starting the collection earlier. A console that skips a collection doubles its own commands' wait, and the quietest six send a fifth of them.
- **A cheaper vote.** It is 7% of a collection and at its floor.

## On fresh seeds, and what remains

On fresh seeds the gain is far smaller than on the tuning seeds, and **most targets are missed**. "Before" is the commit before the trial. Seeds are 201 to 203, with 204 onwards in brackets.

| case | required | before | after |
| --- | --- | --- | --- |
| `steady-1` | 4 s | 5.3 to 6.1 s, at 0.583 to 0.594 | 4.9 to 5.9 s, at 0.571 to 0.613 (5.1 to 6.0 s, at 0.554 to 0.613) |
| `steady-3` | 3 s | 3.6 to 4.2 s, at 0.55 to 0.57 | 3.5 to 4.1 s, at 0.52 to 0.57 (3.6 to 4.1 s) |
| `urgent-1`, urgent commands | 3 s | 3.1 to 4.0 s | 3.2 to 3.7 s (3.2 to 3.9 s) |
| `idle` | 3 s | 2.2 to 8.3 s | 2.2 to 2.6 s (2.3 to 3.3 s) |
| 36 incidents of seed 201: median, and number over cost | 4 s, 2 | 5.64 s, 6 of 22 | 5.42 s, 5 of 22 |

The incidents' difference is within the noise. On processes, `steady-1` of seed 201 took 6.1 s at 0.598, against the simulator's 5.6 s at 0.594.

- Two of eight fields break the cost at one a second, by 0.013. The hub's sample of the balance is off by up to 4 frames either way, and nothing corrects it.
- The urgent p99 is the worst of 30. In traces on tuning seeds, that one waited at the hub or a voter for a younger, ordinary message. A vote could name every message's stamp, so that each voter takes exactly what it has.
- Between three and six a second neither collections nor riding watermarks do better than about 4 s, and most incidents have such a spell.
- The folder grew by about 230 lines.
