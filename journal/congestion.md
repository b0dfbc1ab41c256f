# Congestion: why delivery collapsed, and what keeps it moving

## The problem

Under `sinr` at 30 a second, goodput was 4.8 on the worst of three seeds. In `clusters` at 10 a second, p99 was 8, 24 and 38 s. A throwaway probe printed every node's ranks,
slots and frames once a second. It showed that the slowest nodes mostly received plenty: 40 frames a second in a village, of which 1 to 6 were news.

Runs are chaotic: a change that should not matter moves one seed of `clusters` between 4 s and a collapse. So each figure below is one run, a list is one of seeds, and the
rules were chosen by the cause that the probe showed more than by single figures.

## Causes

| what the probe showed | rule | effect |
| --- | --- | --- |
| A lagging node had full rank in five batches and had solved none, since each mix of two tied one to the next. | A row's pivot lies in its newest batch. | p99 at 10 a second 2.08 to 1.86 s, at 20 a second 2.93 to 2.40 s |
| Under `sinr`, a lack of one row went stale before a supplier's next slot came. | Nodes there keep mixing at any load. | With one batch a symbol from 7 a second, goodput was 1.2 and 1.4. |
| Regions held different rows at equal rank, and nobody sent. | A tie in a batch that stands unsolved counts as 0.3 of a lack. | not measured alone |
| At 30 a second a node lacked one row for 5 s. | A lack that is reported twice stays fresh. | p99 16.3, 4.2 s to 8.5, 5.5 s |
| A console's piece had reached one guest, or a forwarder whose only slot was jammed. | Calls in random slots. | `drive-in` 35.9 s to 24.7 s, and to 4.0 s with the next row |
| Twelve consoles at a post owned two slots each, and left a forwarder one. | A console at a post has no spare slot. | `one-post` 7.0 to 3.1 s |
| A console alone in a village had one slot, and its pieces took seconds to get out. | Consoles that stand together share nine spare slots, in dense spots too. | `clusters` 19.2, 5.6, 4.0, 44.8, 21.6 s to 3.1, 3.5, 4.2, 7.1, 4.7 s |
| Four forwarders in a pocket sent 20 frames a second each, to each other. | A starving node sends at most 4 + 2 × its intake. | not measured alone |
| Hunger gave a pocket's own members more slots: one had twelve. | Suppliers are listed as necks, and peers' slots count 0.4. | `sinr` goodput 7.9, 5.9 to 10.5, 10.3 |
| A village had 16 forwarders instead of 6: collisions made links look poor. | None joins beside seven others, except to keep the backbone whole. | not measured alone |
| In a crowd, 19 berths were barred for consoles and voters that were far away. | Only the berths of those present are barred. | `clusters` 3.8, 6.5, 8.3 s to 3.9, 4.8, 4.0 s |
| A field that carried 8 a second was not held back until it was 20 s behind. | Delay counts as backlog. | Two seeds that had left commands undelivered delivered all. |
| Under `sinr` the consoles' total swung between 3 and 24 a second, every 12 s. | Rates are averaged over 3 s, and a console counts those nearly as fast as itself as rivals. | The total stays near 11. |

## Wrong guesses

- **Trusting every late report for longer** under heavy load took goodput at 30 a second from 29.6 to 26.9. Only a lack that is seen to stand still deserves it.
- **Mixing for a straggler** in dense spots, instead of one batch a symbol, collapsed two seeds of three.
- **Not filling slots of low value in dense spots** (7b329bd) silenced the suppliers of a thin road, whose few listeners never add up to much. It went in b5742f9.
- **Dropping the rows that wait for a batch which was leapt over** (9e39437) starved nodes that had leapt beside those that had not: every mix was useless to them.
  Such rows are now kept, and left out of the rank.
- **Calls at a fixed pace** (7b329bd) fed themselves in yards, where every node found a reason. They now grow rarer.
- **Capping forwarders that have the role already** retired the central ones, and left a ring of poor links.
- **Counting delay from the first second** cost 1 to 2 a second at 30 a second.
- **A least price of 6** collapsed two seeds of three, and 1.5 did better than 3.
- Freezing link measurements in busy dense spots, treating all links between forwarders there as necks, and slowing every node that has a large backlog each made some seed collapse.

## What is left

The worst nodes under `sinr` receive 12 to 14 frames a second, so 15 commands a second would need another schedule, not another admission. A node that leaps under that load
refills slowly, and goodput counts the last node. In `clusters`, the far side of a village can still fall several seconds behind before its suppliers get more slots.

## Leaps that starve a neck

Two fields joined by a gate of one to three nodes collapsed at 30 a second, under every admission rule. The far side took its standstill for a cut, in two ways: a burst after six quiet
seconds showed more messages than it could name, and a congested commit point stood still while rows kept coming. It leapt to a checkpoint, and its refill then took the gate from live traffic.
A node that rows keep reaching now does not leap until it is 400 messages behind (436586e, "Judge the load once a slot, and let a node that rows reach lag without leaping").

| offered | before | after |
| --- | --- | --- |
| 30 a second through a gate of one, goodput | 0 to 3 | 21 to 23 |
| through a gate of two | 0 to 3 | 25 |
| through a gate of three, p99 | 25 s | 3.6 s |
| 60 a second on the reference field, goodput on seeds 1 to 3 | 12.0, 14.1, 14.9 | 30.9, 32.7, 31.1 |

## When a node is heavy

A node behind a queue measures only what gets through, so it took a peak for moderate load, and mixed several generations that it could not describe. And when the load had passed a neck's supplier,
it eased off, and those behind it crawled until they leapt. Figures are geometric means of p99 over incidents' peaks ([the method](room-in-a-frame.md)).

| rule | without | with | verdict |
| --- | --- | --- | --- |
| heavy when six rows short | 7.4 s | 6.8 s | kept; heavy from the start, as an oracle, gave 6.6 s |
| stays heavy while a neighbour lags by 20 | 8.4 s | 7.6 s | kept; the story of a neck leaps without it |
| turns heavy when one lags by 40 | the same | | removed: `cut-at-peak` cost 0.63 with it, and 0.57 with neither it nor the next |
| stays heavy while the mesh's backlog is over 100 | 7.8 s | 7.4 s | kept; at 70 it starved a second mesh on the channel |
| heavy at a backlog of its own of 40 | 4.8 s | 4.8 s | removed |

At 60 a second every node lagged by a few rows, so all were hungry, and the schedule wore away: the worst twentieth heard 44 frames a second at first, and 35 after a minute. Goodput on seed 1 was 24 to 25,
and 33.4 with no hunger at all. Discounting 16 rows gave 29.0, and **30 rows** 33.3. Peaks did not change.

On a line, five frames running are lost now and then, and nobody beyond knows what to ask for. A forwarder behind a neck is now sent more until it is heard.
A line of 30 took over 8 s on 3 seeds of 16 before, and on 0 to 2 of 16 after, as other rules changed.

## Rules that went

Once slots were chosen better, calls in random slots and the starving node's silence no longer earned their place: ten cases gave a geometric mean p99 of 8.1 s without them and 8.6 with.
Both went in 0277058, "Mix a second generation, admit by lateness, and drop random access". A NACK now has one way onto the air, and backs off by the transport's one rule.

## Latency at moderate load

Throwaway trials looked for a p99 of 1 s at 10 a second, and found none. An idealised planner with fixed slots gave 1.1 to 1.2 s. A second timetable, tuned to the flow of news, with central voters, gave
1.54 s against 1.81 for 500 lines, and faded as consoles drove. Slots staggered by depth, and more slots for forwarders, were worse. None was kept.
