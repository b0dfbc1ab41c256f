# Ordering at light load: rounds of errands

## The problem

At 10 commands a second the budget buys six frames a node a second, and marks ride on them. At one a second
it buys 0.6, and one flood of the command uses 0.43 of that. With marks spreading as at any other load, seed 1
gave:

| load | marks hurry | marks wait 600 ms a hop | marks wait 3 s a hop |
| --- | --- | --- | --- |
| 1 a second | p99 5.4 s, cost 1.38 | 8.0 s, 1.13 | never finished, 0.90 |
| 3 a second | 4.4 s, 0.74 | 8.2 s, 0.66 | never finished, 0.62 |
| 5 a second | 3.8 s, 0.59 | 7.4 s, 0.56 | never finished, 0.57 |

So no setting of plain virtual flooding keeps the cost promise below about five a second. Floods move outwards
from a console, and clocks must move inwards to the voters.

The idealised prototypes (free hellos, five central voters, nothing moving) had given, as p99 and cost at 1 and
3 a second: order first and flood once, 1.3 s / 0.59 and 2.0 s / 0.58, saturating at 5; flood first with
rounds on a thin tree, 7.2 s / 0.60 and 2.7 s / 0.58; everyone recoding with no rounds, 2.8 s / 0.98 at 3.

## Options

Both rivals move marks by *errands*: short frames that go hop by hop to one voter, by anypath routing.
Nothing is routed towards a console, because consoles move and a distance vector in rare hellos cannot follow.

**A. Order first** (`71f3db0`, and its last form `28c78e0`). A parcel goes by errand to the hub and through four
more voters, consoles send their clocks at a steady beat, and the one flood carries both the parcel and its
stability. In calm stretches it worked as hoped. Over whole runs, on two seeds:

| load | p50 | p99 | cost |
| --- | --- | --- | --- |
| 1 a second | 4.9 to 5.7 s | 7.9 to 12.6 s | 1.32 to 1.45 |
| 3 a second | 4.5 to 5.0 s | 8.7 to 16.6 s | 0.80 to 1.13 |

Errands that carry a parcel fill a slot, so they cannot be told from each other, or from a flood, by their
carrier. Between 9 and 37% were lost. A lost parcel blocks every later one until its console gives up and floods
it, the marks then flood too, and that storm loses more errands. We did not try it again once errands had been
made reliable. Adding up measured parts suggests about 4 s at 0.58 for one a second, and no gain at three.

**B. Flood first, then a round** (chosen). The parcel floods at once. When the oldest waiting parcel is old
enough, every console sends its clock to the hub, a vote passes through five voters, and its outcome floods,
partly on later parcels' frames. All errands are short. Its first run gave p99 9.3 s at cost 0.67 to 0.93 for one
a second, and 5.9 to 8.2 s at 0.63 to 0.67 for three; the steps below brought both under 0.6.

A round costs about 0.23 N in errands and up to 0.37 N for its outcome. At one a second the budget has 0.12 N a
command left for it, so five or six commands must share one, and the oldest waits four to five seconds. That
is why `steady-1` misses its latency target: the cost bound is a promise, and it wins.

## Making errands cheap and reliable

| step | frames for a clock's 6.5 hops | arrived |
| --- | --- | --- |
| three named takers; any carrier of the right length counts as the acknowledgement | 12.0 | 90% |
| three errands to a slot | 9.3 | 96% |
| later tries pass over half the neighbours; no trust in the carrier when other errands are near | 14.3 to 18.1 | 99.5% |
| each lane has its own part of the slot and its own length, and the carrier is trusted again | 7.8 to 9.4 | 99.7% |

Wrong guesses on the way:

- "Seen before" as the reason to answer with a receipt. A sibling that had merely overheard an errand then
  swallowed it. Errands now carry a level that must fall.
- A per-errand back-off. Errands piled up behind a jam at the hub and kept it going; a node's errands now back
  off together.
- The full label on later tries, for takers that might not know the sender. It made late frames overrun the
  slot, and lost more than it saved.
- Each console's own estimate of the rate for the wait. Consoles fell out of step, and each stray clock set off
  a vote and a flood. The wait now follows from the frontiers, which are the same everywhere.
- Leaving the spare voters' marks to ride on floods. Ordering took those voters for dead, and its roll calls cost
  up to 8 N a command in an idle mesh. They now send an errand, and each vote carries the least mark.

## Making the flood cheap

With seconds to spare, a relay that lacks a parcel does not plead until the round is over, since later floods mix
in all unstable batches. That cut pleas from 0.022 to 0.007 a command, and let the price of a forwarder's first
frame rise from 1.2 to 4: data fell from 0.50 to 0.43. The outcome keeps a low price, because no flood follows it.

Carrier with no frame in a forwarder's slot is a hint that a flood passed unheard. Without the hint, p90 at one a
second rose from 4.7 to 7.2 s. Acting on a single such frame at any time cost 0.23 more, so one is enough only
while an outcome is due.

## Small meshes do without

An errand costs about as many frames in any mesh, and a small one has few nodes to share them. With 100 nodes, on
two seeds, cost at three commands a second was 1.11 with errands and 1.11 without. At one a second it was 1.2
against 2.6, still twice the promise, while p99 rose from 2.1 to 6.6 s and a lost console or voter went unnoticed
for seconds longer: eleven lost consoles stalled the last for 6 s, and a fire stalled the order for up to 46 s.
With 300 nodes errands gave 0.77 against 2.0.

The hub's remoteness cannot tell the two apart, as voters gather in the middle of any field: it was 3.75 to 5 with
100 nodes, and 5 to 6.25 with 600. So provisioning tells every node the size of the mesh at its founding, and errands
need 200. The price is that a mesh founded small and grown large keeps flooding its marks.

## Keeping the consoles in step

At three a second, the clocks on which the hub opened a vote were 0.9 s old on average, where travel explains 0.3. A trace of each
errand showed why. A round's outcome reaches the consoles later than the next round starts, so each counted from its own last errand,
and they drifted up to a second apart. About a tenth of all clocks were needless repeats. On one field in four, some consoles also kept sending to a former hub.

| eight seeds of 90 s | mean p99 | worst | cost |
| --- | --- | --- | --- |
| every round counted from the frontier | 4.19 s | 4.93 s | 0.562 |
| and a former hub passes clocks on | 3.84 s | 4.35 s | 0.556 |
| **and the wait changes only in steps** | 3.67 s | 3.93 s | 0.559 |
| and the hub waits for the whole round's parcels | 3.91 s | 4.31 s | 0.564 |

The last nodes to learn an outcome had lost every frame of it, and had then ignored the noise: a bare outcome was as short as an errand, and a neighbour's plea
counted as proof that nothing had been missed. Padding the one and discounting the other took a lone command's p90 from 3.7 to 2.8 s.
Spreading a round's errands over 0.2 s at most, in place of 0.6, took p99 at one a second from 8.5 to 7.8 s.

**Heralds** (`0cba8d0`) lost. Errands are five times as fast as a flood, so the last voter sent the outcome to up to four far voters, and all who overheard began
the flood. On six seeds p50 fell from 2.64 to 2.39 s and p99 from 3.88 to 3.59, but cost rose from 0.560 to 0.587, and at one a second p99 did not move.
A shorter wait buys about as much for the money (3.54 s at 0.603), and the promise leaves room for neither.

With debts shared ([budget.md](budget.md)), doing without rounds was tried again. Five a second then gave 3.2 s at 0.617, and three a second 4.5 s at 0.670.
