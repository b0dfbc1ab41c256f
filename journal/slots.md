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

## What the real transport showed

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

## Wrong guesses

- A steeper hardship (the ninth power instead of the cube) should lift the worst listener. It made the game unstable: every gain exceeded the inertia,
  nodes chose on stale hellos for ever, and the average node fell to 24 frames a second.
- Tripling the weight of shortfall against that of links lifted the weakest percent from 39 to 41 frames a second, but left more nodes mute, and with that
  mended it gained no goodput.
- Giving six slots at once to a console whose pieces pile up under heavy load made things worse: p99 6.4 and 4.8 s against 3.4 and 4.2.
- Letting a busy console own up to ten spare slots instead of six did nothing at 10 a second (mean p99 2.20 against 2.16 s, four seeds), and took the p99
  of a burst of 30 from 3.1, 3.7, 3.8 and 4.4 s to 5.0, 4.4, 5.9 and 7.3 s.
- Less inertia under load changed nothing beyond the noise.
- Extra weight for hungry nodes changes nothing on an even field under the disc radio at 30 a second: they never lag by enough to ask.
