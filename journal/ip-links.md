# IP links beside the radio

## The problem

When a saddle's two relays died, two valleys were two meshes, and at most one of them went on. A console had to stand in the field. And a long fire line is slow, though its trucks have IP.

## The design

A second, small transport under the same feeds ([the rules](../docs/maintainers/ip-links.md)). Ordering, the frames and the disk did not change.
A mesh without links sent the same frames before and after: 600 nodes for three minutes, and the traces of 20 seeds of the search.

An earlier trial on 2.0.0 had found these, and they were kept without a second test:

| tried | result |
| --- | --- |
| Follow a peer's time plus half the round trip | A lopsided loop gained 8.5 s in 160 s. Only the time at sending is followed. |
| Add what comes by link to the coding buffer, as if heard | Failed at 30 a second. |
| Put it in the console's own queue | 15 s at the peak. It waits behind that queue. |
| Flood receipts to a far console | 124 s at 10 a second, against 4.8 with a gateway that stands in. |
| Dial again after a change of key | Dropped three consoles at 600 ms. The next stream opens early. |

## Ages

Time beyond a link lags by its delay, so an age read too small by that.

| option | verdict |
| --- | --- |
| Add 2.1 s to every age | Every mesh pays, and two links in a row break it. |
| Let a slack travel with the clock's name | Not built. It changes hellos and the ledger, and a reader needs the maker's slack too. |
| **Join no names across a link, and flood a measured bridge** | No format changes. A node without the bridge has no upper bound. |

Islands that were one keep one name, and the order's progress no longer shows that they drift. No round trip can tell them from one island, so such links post a bridge too, which widens every bound. At 600 ms a bound lies 2.0 s above the truth, against 1.2 s without it.
A story of three hours passed with that widening switched off, since waits are rounded up to a second. It now asserts the wider bound.
The age of a node's evidence had been overlooked, and read 0.5 s where it was 1.1 s.

## Two islands of 300

Seed 21, at one command a second. Each row adds to those above.

| change | cost |
| --- | --- |
| Collections stop where voters lie beyond a link | 1.34 |
| The gateway takes the hub's part in its island | 0.633 |
| It leaves far consoles out of the mean balance. They had counted as 0, which halved the debt | 0.609 |
| Clocks cross the link every 140 ms while a message waits | 0.596 |

## Bytes

Sending each step of a console's clock took 40 kbit/s, even at one command a second. Sending it only until it had passed the newest message took 11, but a collection needs the clock at its start: a lone console's mesh then cost 0.73, against 0.56. The rule of the last row above takes 17.

## Results

Seeds 31 to 33, which nothing was tuned on, at a1a252c7. Delays are one way, and 40 ms unless given. The valleys have 33 nodes each.

| case | p99 in seconds | cost | kbit/s, both ways |
| --- | --- | --- | --- |
| two islands of 300, 1 a second | 7.7 to 8.2 | 0.555 to 0.572 | 19 |
| those at 3 a second | 5.3 to 6.4 | 0.50 to 0.53 | 25 |
| two valleys whose saddle dies, 3 a second | 1.4 to 1.5 | 1.1 | 32 |
| two valleys at 600 ms; receipts | 2.4 to 2.7; 3.7 | 1.1 to 1.4 | 33 |
| two valleys at 20 ms, 30 a second | 4.4 to 7.0 | 0.41 | 79 |
| a console with no radio at 600 ms; receipts | 2.8 to 3.4; 4.5 | 1.4 to 1.6 | 31 |
| an idle link, one seed | | | 5 |
| a line of 50 km and 734 nodes, 2 a second, all 12 consoles linked | **6.6 to 8.8** | 0.87 to 1.08 | 265 on 11 links |

An emptied relay refilled 3,000 entries in 3.7 to 4.6 s, and in 13 s at 600 ms. An outage of 10 s stalled the order for 3.5 to 4.1 s.

## Misses

- **Two islands of 300 sit at the cost bound, at one command a second.** The new account of the waits (0b7d09e7) took seed 31 from 0.555 to 0.654. Reckoning the wait for half the mesh's nodes gave 0.595 to 0.615 on seeds 31 to 33, and 0.572 and 0.608 on the fresh 34 and 35.
  - Announcing the wait that the vote brings back lost: 0.615 to 0.639. Untried: one wait for all islands, which now start their collections apart.
- **The line should take 5 s.** A command is accepted after up to 6 s, and is everywhere about a second later. The collections still run by radio: clocks from up to 40 frames away, and a vote from voter to voter. With that new account and hop-by-hop receipts, the same seeds take 8.8 to 9.3 s, and cost 0.72 to 0.84.
  - Counting a link as 12 frames, not 40, gave 6.7 s against 5.4 on seed 21, and cost 1.47 against 1.15.
  - With no collections where most consoles lie beyond links, two seeds gave 7.0 and 7.7 s.
  - A gateway that flashes what its links prove gained nothing clear there. It stays, since each island needs it.
  - Untried: only the linked console nearest the hub sends clocks, and each voter sends its vote to the nearest gateway.
- At 30 a second one gateway floods half of all commands, and is short of slots. A saddle gave 2.2 s on seed 21.
- An island with voters and no console offers no way out. With one such among two islands of 300, every command arrived, with a p99 of 6.7 s, but the cost was 1.07 (seed 31).
- After an order to go on, two ends may hold different keys of one number. They get no link until the radio has settled that.
