# Slots: protecting the worst-off listener

## The problem

Hidden terminals destroy 40 to 50% of receptions under carrier sense, and the order reaches everywhere only as fast as the worst-placed node receives.

## Options

Idealised prototypes, 600 nodes, most goodput in commands a second:

| access | goodput |
| --- | --- |
| carrier sense, a coded backbone | 13 |
| slots by a public hash | 11 |
| slots by lottery, booting cold | 16 |
| owned slots for a backbone only | 24 |
| **owned slots for all, chosen for the worst-off listeners** | 29, or 26 booting cold |

Each node takes, drops or moves slots to lower a hardship summed over itself and its neighbours. On the real transport that leaves the average node 21.5
clean slots of 32, and the worst 15: 52 and 36 frames a second.

## The second game

Release 1.0.0's schedules were far from the best. In a throwaway trial, a central planner rated the least cut of a scattered field of degree 20 at 42 to 54 fragments a second, and the product's at 10 to 22.
The worst cut was often a pocket of 5 to 12 nodes. Mean goodput on six such fields was 27.5 with all of the trial's changes, and without each:

| without | goodput |
| --- | --- |
| a slot for everyone | 18.9 |
| a table of 48 | 21.2 |
| hardship to the twelfth power, and pockets | 22.0 |
| pockets alone | 24.4 |

A steep game herds on stale news, which is why it had failed before (see below). It holds if a turn makes one change and a settled relay hesitates.

The trials, once joined, had many rules that overlapped (8442bc1). Each was switched off alone. The figure is the geometric mean of p99 over seven hard cases, where differences under a tenth are noise.

| switched off | p99 | verdict |
| --- | --- | --- |
| nothing | 6.3 s | |
| calls in random slots | 6.0 s | removed, and [guests answer NACKs](crowds.md#a-crowded-strip) instead |
| a starving node's silence | 6.4 s | removed |
| density by hearsay | 5.9 s | removed |
| versions of schedules | 6.4 s | removed |
| three rules that guard, hurry or restore a schedule | 5.6 s | removed |
| meetings | 8.1 s | kept: `steady-30` takes 19 s without, against 6 s |
| pockets | 5.2 s | kept: scattered fields at a peak take 7.7 s without, against 5.8 s |
| hunger | 6.1 s | kept: in the trial, a neck left by a fire took 86 s without, against 17 s |
| steep hardship; one change a turn; hesitation | 6.4; 6.1; 6.2 s | kept for the goodput above, and the trial's 10.3 s against 5.3 s after consoles have driven |
| resuming after a reboot | | kept: `power-cuts` takes 29 s without, against 3.7 s |
| settling again among strangers | | kept: `carried` takes 43 s without, against 2.4 s |

Another trial gave moderate load a timetable of its own, ordered towards the hub. It took p99 at 10 a second from 1.81 to 1.69 s for about 500 lines, and was left out.
Staggering slots by depth was worse, since collisions recruited more forwarders.

[Claims](claims.md), [crowds](crowds.md) and [bad draws](bad-draws.md) have their own entries.

## What the first game showed

**A node can be mute.** A slot that already collides at every neighbour harms nobody further, so the game liked to park nodes there. Such a node received
46 frames a second, could not report the one row that it lacked, and stood still for 10 s. Being unheard now has a price. At 10 a second that took p99 from
2.3 and 3.4 s to 2.2 and 2.5 s. At 30 a second, once slots that reach nobody were also ruled out, removing the price did no harm (2.9 and 4.5 s), so it is
kept for the lighter load alone.

**Consoles were the slowest nodes.** A good schedule leaves few slots empty, so the link to a new neighbour is born collided, both ways, and neither end
learns of it. A console that counted 17 clean slots got 23 frames a second. Under heavy load one slot in 97 is now left free, for hellos from consoles and
from nodes that have been behind for a second; silent links of consoles are dropped after 3 s; and a console's hardship counts three times.

| 30 a second, one seed | frames a second at the worst consoles | goodput |
| --- | --- | --- |
| no free slot, no quick drop | 24 | 26.4 |
| with both | 37 | 30.7 |
| another seed, 55 s, hardship counted once | 28 | 30.1 |
| counted three times, and hunger twice as much | 36 | 30.9 |

On a second seed the free slot made no difference to the consoles. Keeping lagging relays out of it took p99 from 3.5 to 4.7 s on one seed, and changed
nothing on the other.

**A dead end fools its parent.** A relay with one neighbour took 11 slots, which its parent counted as clean although they could never bring news. It is now
held to three.

**Twelve consoles at one post** took each other's slots until one went unheard and was dropped. Spare slots are now shared among consoles that stand together,
their triple hardship applies only where there are three or fewer, and a link from a console counts as a neck. The last step took p99 at 10 a second from
14.2, 7.1 and 3.7 s to 4.3 s, undelivered after 8 s of drain, and 2.7 s. One seed in three still stalled for 6 s, because consoles went on picking the same slots at the same time. Where three or
more stand together, each now has a fixed slot by its place in the view: on three further seeds, p99 went from 23.4 s, undelivered and 4.1 s to 3.5, 4.6 and 2.5 s.

**A driving console took itself for dense,** from the stale neighbours that it had passed, and kept one slot. A console that stamps often now keeps several, even where slots are rationed.

**Idle nodes kept trading slots,** and each trade cost a hello. More inertia in an idle mesh took it from 0.21 to 0.10 frames a node a second, and to 0.15 on the worst of three fresh seeds.

**Heavy mode began too late.** Using every owned slot from 17 pieces a second instead of 25 took p99 at 20 a second from 4.0 and 4.2 s to 2.2 and 2.7 s.

## Wrong guesses about the first game

- A steeper hardship (the ninth power instead of the cube) should lift the worst listener. It made the game unstable: every gain exceeded the inertia,
  nodes chose on stale hellos for ever, and the average node fell to 24 frames a second.
- Tripling the weight of shortfall against that of links lifted the weakest percent from 39 to 41 frames a second, but left more nodes mute, and with that
  mended it gained no goodput.
- Giving six slots at once to a console whose pieces pile up under heavy load made things worse: p99 6.4 and 4.8 s against 3.4 and 4.2.
- Letting a busy console own up to ten spare slots instead of six did nothing at 10 a second (mean p99 2.20 against 2.16 s, four seeds), and took the p99
  of a burst of 30 from 3.1, 3.7, 3.8 and 4.4 s to 5.0, 4.4, 5.9 and 7.3 s.
- Less inertia under load changed nothing beyond the noise.
- Extra weight for hungry nodes changes nothing on an even field under the disc radio at 30 a second: they never lag by enough to ask.

## Removals, tried again

Geometric means of p99. The first sweep had eight dense or scattered incidents and seven hard cases, and differences under a tenth are noise.

| switched off | p99 | verdict |
| --- | --- | --- |
| nothing | 5.3 s | |
| guests | | kept: `crowded-strip` takes 54 and 72 s without |
| meetings | 6.0 s | kept, and now [held at any load](unheard.md) |
| pockets | 5.7 s | kept: `steady-30` takes 13 s without, against 3.0 s |
| brisk settling | 5.8 s | kept |
| the backbone's own listeners | 5.2 s | kept: `sinr-5` takes 4.8 and 5.2 s without, against 3.8 and 4.1 s |
| the density test | 5.0 s, and a tie on 23 more | kept for the cost: a dense field with a post rose from 0.58 to 0.66, and on a later build from 0.52 to 0.56 |
| a starving node's suppliers, and a latecomer's caution | 5.4 s, and a tie on 23 more | the caution was removed. The suppliers stay for weak links: a build without them or the density test took one incident from 6.6 to 18 s |
