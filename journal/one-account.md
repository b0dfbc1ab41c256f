# One counted account for the whole mesh

This follows [rounds-and-the-account.md](rounds-and-the-account.md). Figures are p99 and cost, each from one run, and one run's p99 varies by a tenth or more. "Incident N" is a tuning incident, and "the strip" is incident 09 of seed 9613, which is 33 hops long. Balances are in frames a node.

**The count is true, but on six fresh incidents it gained no time and cost 0.015 more.** Tuning incidents had gained a tenth. [It has since been deleted](slack.md).

## The bound

A throwaway probe counted every frame. The voters who set the wait read -10 where the truth was +1 (incident 14), and +5 where it was -20 (the strip). Pinning the wait at its least, 1.06 s, showed what a true account could buy:

| | as it was | least wait |
| --- | --- | --- |
| incident 4 | 6.0 s, 0.565 | 5.1 s, 0.585 |
| incident 5 | 4.8 s, 0.557 | 5.4 s, 0.563 |
| incident 14 | 4.9 s, 0.557 | 3.8 s, 0.578 |
| the strip | 7.1 s, 0.638 | 6.4 s, 0.673 |

So about a tenth on whole incidents, and a third on many light phases. A collection costs about 0.6, and at rate *r* and wait *w* it is shared by 1 + *rw* commands. At one a second, 45 s of the least wait cost only 5 frames more than the usual one, and a busy spell of that length saves 15.

## The design

Averaging among neighbours was not built again. Even if it conserved the sum, the hub's surroundings would stay under the mean, since the field mixes far more slowly than they spend.

Sums go up a tree instead, in about 33 bits of a report. They are earnings less frames, so a delay biases nothing. They are running totals, so a loss only delays them. A parent books a silent leaf's earnings and frames itself, until that leaf's next hello.
At light load the root was mostly within 3 frames of the probe, and trailed it by 10 to 30 commands. Under a busy load it trailed by about 100, and one peak with restarts left it 27 too low.

| what went wrong | cure |
| --- | --- |
| The root drifted up by 0.01 to 0.02 a command. Each parent that a console had driven away from went on earning for it. | Nobody books for a console. |
| Choosing the parent that spoke last, to cut the delay, once counted 90 frames twice. | Parents change seldom, and a new one's first sum is bounded. |
| The root spoke in every flood. | Left out: it costs a frame a command. |
| **Prices followed the count alone** (`f5042806`). `steady-10` was unchanged, but a load of 5 s in every 15 cost 0.598 to 0.611, from 0.57, since the count came two bursts late. | Prices keep the old ledger as a quick estimate, which the count corrects during collections (`8ba827f3`). |
| That estimate paid for a frame after its report was made, and a hundred nodes cost 0.607 for 0.577. | It pays before. |
| After a power cut the root read -1 for -8. Each node's first sum held the cost of its waking, and its parent only counted from there. | The first eight say that they count from 0. A form that held those sums back read -11, at the same cost. |

The wait is now linear in the balance. The voters' mean and the rule for young loads are gone.

## The strip, and NACKs on a hint

The true account first made the strip worse: 10.7 s at 0.762, with waits of 5 to 6 s. Its outcomes come late, so lost frames counted as hints, and each lost answer to a NACK was another hint. That cost about 0.13.
There are now no hints while collections run under a load. Alone, that took five light slices from 5.70 s at 0.670 to 5.21 s at 0.638, and the strip's from 0.857 to 0.692. Two of the five were slightly worse.
Which commit had taken the strip from 0.555 to 0.638 was not bisected.

## What it gained

The account and the hints together, before `629bd285` and the last margin below. The six incidents were not traced. Those marked * are of the form in which prices followed the count.

| | before | after |
| --- | --- | --- |
| incident 3* | 5.2 s, 0.543 | 5.0 s, 0.558 |
| incident 9 | 3.6 s, 0.520 | 3.5 s, 0.520 |
| incident 12 | 6.8 s, 0.602 | 5.4 s, 0.595 |
| incident 16* | 5.1 s, 0.573 | 4.4 s, 0.574 |
| incident 21* | 3.7 s, 0.543 | 3.3 s, 0.535 |
| incident 24 | 5.8 s, 0.485 | 5.2 s, 0.480 |
| the strip | 7.1 s, 0.638 | 6.6 s, **0.605** |
| `steady-1`, seed 9613 | 5.05 s, 0.585 | 4.3 s, 0.591 |

Phases of about one a second that follow a busy one went from 4.1 to 4.9 s down to 3.0 to 3.5. A first light phase has no savings, and gains nothing.

On three fresh seeds `steady-1` then cost 0.595, 0.596 and 0.621. The last has 0.96 commands a second, and its voters moved in its last minute, which costs 6 frames; the old code cost 0.601 there.
That is too thin, so the wait at one a second starts from 3.1 s, not 2.6. Three further seeds gave 4.3 s at 0.580, 4.5 s at 0.580 and 4.9 s at 0.599.
The minute at three a second costs 0.564 to 0.587 on its eight seeds, where an earlier draw spread from 0.537 to 0.609. A hundred nodes at ten a second cost 0.573 to 0.589, as they did.

### On fresh incidents

The first six of seed 41031 on `disc` or `bursty`, at `629bd285` and at `8ba827f3`, which adds only the account and the hints. They were played after it had landed.

| | before | after |
| --- | --- | --- |
| lines, with a power cut | 4.0 s, 0.582 | **5.0 s, 0.618** |
| a dense scatter | 2.5 s, 0.470 | 2.4 s, 0.480 |
| a bursty scatter | 7.1 s, 0.613 | 7.3 s, **0.636** |
| a strip whose consoles fail | 7.4 s, 0.552 | 7.0 s, 0.555 |
| bursty lines | 3.5 s, 0.528 | 3.3 s, 0.525 |
| a dense bursty scatter, with a fire | 4.3 s, 0.498 | 4.3 s, 0.522 |

None was traced. Only the second has a phase under two a second after a busy one, and that was quick already. The third waits long and overspends all the same, so the wait alone cannot hold the cost.

## Cheaper frames, tried

With the wait held still, on two minutes of `steady-1` and a bursty slice:

| option | `steady-1` | bursty |
| --- | --- | --- |
| as it is | 0.603 | 0.564 |
| a flash must help 4.5 neighbours, not 2.5, and a flood that another should follow is not repeated | 0.596 | 0.555 |
| such a flood's first frames must help up to 8.5, not 2.5 | 0.589 | 0.569 |
| up to 7.5, and no repeats (`c15ba61f`) | 0.576 | 0.561 |
| up to 14.5, and no repeats | 0.618 | 0.589 |

The thin flash was asked for instead. The best thin flood made two whole incidents slower, by 0.4 and 0.9 s, at the same cost. At twelve neighbours a flood is already near what keeps it connected.

## An idle mesh

`idle` had risen to 0.101 frames a node a second. On seed 9613, 0.019 of that were roll calls of live voters. A spare voter tells the hub what it holds every 10 s, and only the next outcome tells the mesh. So two messages close together, and then silence, made it look lost. It also spoke before it had saved the outcome's messages.
The first guess, lost unicasts, was wrong: all 158 arrived. Now a voter waits 0.4 s, which took that seed to 0.081, and in collections it is judged only by a message that is 13 s later, which took seed 9611 from 0.097 to 0.091 (`e6f6f1cc`).
Two fresh seeds send 0.087 and 0.099. Both still have notices in their first minute or two. On the second those are roll calls, whose cause was not traced.

## A slow modem

500 µs of turnaround and 50 µs of error, on the first 120 s of `steady-1` and 45 s of `steady-10`, both of seed 9613. The cures were shaped on these runs.

| | one a second | ten a second |
| --- | --- | --- |
| the usual radio | 3.9 s, 0.611 | 1.9 s, 0.543 |
| the slow one | 5.2 s, 0.627 | 2.5 s, 0.542 |
| its consoles borrow slots, two steps late | 4.6 s, 0.635 | 2.3 s, 0.547 |
| and light floods leave a frame's last 12 bytes unused | 3.9 s, 0.603 | not run |

Watermarks fill nearly every data frame, and a forwarder in the next lane had turned round before its end. That lost 11,800 receptions, against 460.

## What remains

- `steady-1` misses its 3.7 s. A flood costs 0.35, hellos 0.04 and the rest 0.02, which leaves under 0.2 for collections. Each 0.01 saved is worth about 0.2 s.
- **The first minutes at one a second still pass 0.6.** Two minutes cost about 0.61 on 600 nodes. One costs 0.64 to 0.73 on 256, where the debt drives the p99 to 6 to 7.5 s.
- **Savings that are spent are not there for a fault.** A fresh incident with a power cut went from 4.0 s at 0.582 (`629bd285`) to 5.0 s at 0.618 (`8ba827f3`), and cost 0.608 with the first sums counted. A power cut also loses the balance.
- `idle` takes up to 2.4 s, where 2 is required.
- The root is the first voter, which may stand at the rim. When a parent dies, its leaves' last earnings are counted twice.
