# Why some collections are slow

This follows [rounds-and-the-account.md](rounds-and-the-account.md), which left the tails untraced. Every frame, clock, call and vote of a run was logged, and each round split into its legs.
Figures are p99 and cost. "Slices" are spells of 30 to 90 s from eight tuning incidents, picked because they were slow. One run's p99 moves by a fifth between variants that should be alike, and its cost by 0.03.

## What the traces showed

At one command a second the wait is 3 s of 4.2, and the other legs have hardly any tail. At three or four a second in bursts, gathering the clocks took 0.6 to 1.4 s in the median, and 150 to 320 frames. In quiet air it takes 0.4 s and 90.
The first guess was that a carrier often passes for an acknowledgement. Away from posts, that lost only 4 of 532 clock unicasts.

| kind | cure |
| --- | --- |
| Clocks went through up to four parents, and two consoles chose each other for round after round. | A parent must lie on the way, and be clearly nearer. |
| At a post, consoles disagreed on their turns and their parent. Their frames have one shape, so each took the next one's carrier for its acknowledgement. The hub then called them one by one. | The first console of a post is the parent of all. They trust no carrier, repeat only after all have had their turn, and stop once another frame holds their clock. The hub waits for one answer before it calls a console that is as far. |
| Three voters each ran a load's first collection, and their outcomes named different hubs. Each then passed the clocks to another, and no vote opened for 3 s. This was a 5.3 s seed of the minute at three a second. | A voter whose passed-on clocks come back takes the hub's part. It has no test of its own, and was not measured alone. |
| The wait lets a load run into a debt of some frames, which 180 commands cannot absorb. That minute cost up to 0.604. | A load's first 400 messages wait up to a quarter longer, unless a debt does that already. |
| **The voters' balance is a poor sample.** On the two slowest seeds left, the wait stood at 3 s while the median node had up to 6 frames in hand. | Open. It needs an exact count, which was not built. |
| **Collections go on for 3 s into a busy spell,** and the round under way is then dropped. Its commands take 5 to 7 s. | Open. See below. |
| **A post of twelve jams at about four a second.** All learn of a late start together, send at once, and repeat in step. | Open. See below. |

## Each option

Geometric means over the slices.

| option | slices | without | with |
| --- | --- | --- | --- |
| **short ways, and one parent for a post** | 8 | 5.70 s, 0.629 | 5.47 s, 0.592 |
| **short ways alone** | 3 with no full post | 6.0, 5.0, 3.0 s | 4.3, 6.5, 3.4 s; the cost 0.02 lower |
| no parents at all, against short ways | those 3 | 0.591, 0.629, 0.553 | 0.618, 0.641, 0.562, and as quick |
| **a post trusts no carrier, and repeats late** | 2 | 6.54 s, 0.746 | 5.65 s, 0.691 |
| nobody trusts a carrier | 2 | 5.20 s, 0.595 | 6.80 s, 0.681 |
| votes ride during collections | 8 | 5.47 s, 0.592 | 5.58 s, 0.607 |
| and eight messages start a round, and more may be in flight | 8 | | 5.61 s, 0.611 |
| and the price of watermarks follows the quick rate | 8 | | 5.44 s, 0.616 |
| collections end from 1.5 a second | 2 | 5.28 s, 0.594 | 5.18 s, 0.715 |
| collections go on up to 10 a second | 2 | 5.28 s, 0.594 | 5.20 s, 0.595 |
| they end at a quick rate of 5.5 with twelve waiting | 5 | 5.87 s, 0.615 | 5.66 s, 0.600 |
| and the round under way may finish | 5 | | 5.41 s, 0.602 |

- Riding votes, with relays that also carry the clocks that they overhear, gave 4.3 s for 5.2 on the first two slices. That was luck, and did not repeat.
- The last row gained over a second where a busy spell begins, but took one post from 0.625 to 0.682, so it was left out. `a4ed1c1d` holds it, with the riding and the eight messages.
- A post that trusted no carrier and repeated at once jammed itself.
- The young load's wait took the minute's cost from 0.580 to 0.565 in the median of its eight seeds, and its p99 from 3.3 to 3.4 s. It was shaped on those seeds. At first it multiplied with the debt's, which gave waits of 3.5 s.
- `f335f4bb` lets a post keep its turns when it is late, and spreads its repeats. It took the last incident below to 6.3 s and 0.564, after that one had been traced. On two slices, clocks cost a fifth less, but p99 rose by a second.

## On fresh seeds

All the cures together, at `0c4101f3` against three commits before. One run each, of seed 37037.

| case | before | after |
| --- | --- | --- |
| `steady-1` | 5.0 s, 0.603 | 5.5 s, 0.593 |
| `steady-3` | 4.1 s, 0.546 | 3.6 s, 0.526 |
| a strip | 7.7 s, 0.437 | 5.0 s, 0.414 |
| a planned drop | 4.2 s, 0.482 | 4.3 s, 0.491 |
| the same kind, bursty | 4.8 s, 0.589 | 3.8 s, 0.582 |
| a post of twelve, with a cut | 3.7 s, 0.515 | 3.5 s, 0.523 |
| a post of twelve on a small bursty strip | 10.3 s, 0.641 | 9.9 s, **0.602** |
| a post of twelve on a planned drop | 5.2 s, 0.560 | **10.9 s**, 0.579 |

The last is the jam at a post, after which the order stood for 10 s. Why it stood so long was not traced. No target for light load is met by these changes.

Quicker tries of long census queues redrew the warm-up of the minute at three a second, and its fourth seed then cost 0.609. They now spare the census of identities, which restores the earlier draw. That is no cure: a minute at this rate can pass 0.6.
