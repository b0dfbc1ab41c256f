# Lanes: a quick hop for a lone flood

## The problem

A hop took 60 to 100 ms and a frame 8.85, because each forwarder waited for its own slot in a cycle of 32. At light load nearly all the slots between were idle.
Floods also died now and then, most often at their first hops and in strips, and the asks that followed cost up to 0.16 a command.

Below, a **flood's time** runs from a command's stamp until a node has solved it, over all commands and nodes: the median, then the 95th percentile, in seconds.
**Data** is the frames with a symbol, for each command and node. Each figure is one run of 20 to 50 s on a tuning field, with 75 to 250 commands. Medians repeat to
within a few hundredths. The 95th percentile moves by a third, and the cost by 0.03, between variants that should be alike.

## Lending against lanes

- **Lending.** A sender's forwarders take the next slots, those with fewest neighbours in common with it first. Its hello gives that order to all of them, so a frame needs no bits for it.
- **Lanes.** Forwarders share a short cycle. Each picks its place while it settles, and hellos carry it.

On 600 scattered nodes, with commands of 170 to 200 bytes. In all but the first row a console starts in any quiet slot. Flood's time / data:

| option | 1.5 a second | 3 | 6 | 10, with the whole cost |
| --- | --- | --- | --- | --- |
| own slots | 0.67, 1.87 / 0.362 | 0.74, 1.52 / 0.349 | 0.51, 1.01 / 0.487 | 0.46, 0.85 / 0.523 |
| lending | 0.28, 1.32 / 0.399 | 0.33, 0.96 / 0.386 | 0.36, 0.80 / 0.518 | 0.43, 0.84 / 0.569 |
| lending, past the slots that the sender's forwarders own | 0.33, 1.04 / 0.382 | 0.41, 1.02 / 0.378 | 0.41, 0.87 / 0.502 | 0.46, 0.91 / 0.554 |
| **six lanes, in place of own slots** | 0.30, 0.75 / 0.370 | 0.35, 1.00 / 0.346 | 0.35, 0.74 / 0.527 | 0.47, 0.92 / 0.573 |
| six lanes, and own slots too | 0.27, 0.86 / 0.378 | 0.33, 0.84 / 0.389 | 0.37, 0.79 / 0.531 | 0.45, 0.93 / 0.586 |
| eight lanes | 0.37, 0.92 / 0.352 | 0.41, 0.92 / 0.340 | 0.43, 0.89 / 0.509 | 0.50, 0.96 / 0.574 |

Lending was expected to win, since it needs no plan. It is as quick, but costs 0.03 to 0.04 more, probably because two senders' borrowers collide at the listeners between them.
A lane also tells who sent a frame that was lost, which the next two steps need. Lending to forwarders that the frame names was not built. The trial is `924b0154`.

The floor is one slot a hop. Six lanes wait three and a half on average, and the quickest of several paths waits less.

## Each further step

On six lanes unless it says eight. At 1.5 and at 3 a second:

| step | flood's 95th percentile | data |
| --- | --- | --- |
| a lost frame in a forwarder's lane counts as sent (eight lanes) | 0.92 to 1.09; 0.92 to 1.16 | 0.352 to 0.335; 0.340 to 0.326 |
| a repeat after a turn of silence, if any forwarder has yet to speak (eight lanes) | 0.92 to 0.77; 0.92 to 0.85 | 0.352 to 0.387; 0.340 to 0.365 |
| both | 0.67; 0.79 | 0.388; 0.366 |
| both, repeating only where two frames at most were sensed | 0.66; 0.88 | 0.370; 0.357 |
| **only where one at most was** | 0.81; 0.85 | 0.354; 0.335 |

Most silent forwarders have the row, and only find that nobody needs it. So the plain repeat is mostly wasted.

A trace of a strip then showed two more ways to stall. A broad flood died where both forwarders ahead lost one frame. And where one flood caught up with another,
a forwarder passed two rows on in one frame, which left everyone beyond it a row short. So **each row is owed a frame**, and **a silent forwarder that only this node reaches is owed one repeat**.
Geometric means of six runs, on a strip, a dense strip, a lake with hills, lines and a small field:

| | flood's 95th percentile | delivery's p99 | cost |
| --- | --- | --- | --- |
| before | 1.48 | 5.15 | 0.536 |
| owed rows | 1.53 | 4.97 | 0.535 |
| **and that repeat** | 1.30 | 4.72 | 0.531 |

The first is within the noise by itself. The two were measured together, and kept together.

## On fresh fields

Three new fields of 600 nodes, at `8cbbe8f8`, with the lanes' use switched off and on. Hellos carried them in both. These are the first 150 s of `steady-1` and the first 70 s of `steady-3`.

| | `steady-1`, off | on | `steady-3`, off | on |
| --- | --- | --- | --- | --- |
| flood's median | 0.69, 0.72, 0.64 | 0.29, 0.31, 0.28 | 0.77, 0.76, 0.71 | 0.35, 0.35, 0.33 |
| its 95th percentile | 1.46, 1.41, 1.33 | 0.57, 0.67, 0.57 | 1.45, 1.51, 1.36 | 0.76, 0.70, 0.67 |
| delivery's median | 2.98, 2.88, 2.95 | 2.63, 2.76, 2.57 | 2.45, 2.69, 2.51 | 2.26, 2.22, 2.20 |
| its p99 | 4.79, 4.17, 5.52 | 3.96, 4.16, 3.73 | 3.79, 4.30, 3.75 | 4.34, 3.43, 3.37 |
| cost | 0.626, 0.618, 0.652 | 0.633, 0.610, 0.660 | 0.554, 0.578, 0.552 | 0.531, 0.566, 0.541 |
| data | 0.356, 0.355, 0.354 | 0.365, 0.366, 0.369 | 0.344, 0.351, 0.348 | 0.357, 0.362, 0.358 |

One run of `steady-3` got slower, which was not traced. That part of `steady-1` passes 0.6 either way. One run of `peak` gave a p99 of 3.42 s off and 3.32 on, at a cost of 0.47.
A strip gains most: on the tuning one, lanes alone took the cost from 0.74 to 0.65 at 1.5 a second, and from 0.66 to 0.55 at 3. Under hills, on a tuning field, it rose from 0.515 to 0.565.
Weak links have no collections, and so no lanes. They were not measured, nor were real processes.

## What failed

These are in `cb28bf1f`, but for the last.

- **Lanes at 5 to 15 a second.** Floods overlap there, forwarders send in most of their own slots anyway, and six lanes collide more than 32 slots. Other relays, which hurry the watermarks, then find no clear slot.
  On lines with short commands, delivery's median / p99 / cost:

  | option | 6 a second | 10 |
  | --- | --- | --- |
  | **own slots** | 1.82 / 3.20 / 0.521 | 1.41 / 2.76 / 0.507 |
  | own slots, with watermarks at 0.4 of their price | 1.77 / 3.45 / 0.573 | 1.37 / 2.90 / 0.546 |
  | lanes | 1.96 / 4.09 / 0.464 | 1.82 / 2.70 / 0.443 |
  | lanes, at 0.4 of the price | 1.78 / 3.56 / 0.555 | 1.90 / 4.76 / 0.511 |
  | lanes, at half the price, with bolder relays | 1.77 / 4.11 / 0.542 | 1.55 / 3.06 / 0.540 |

  At 6 a second the flood is a sixth to a third quicker, and delivery is not. So lanes are used only while collections are, which is a switch by load and no gradual fade.
- **Collections up to 9 a second,** on lanes. At 6 a second the median rose from 2.1 to 2.6 s on one field, and from 1.8 to 2.8 on another.
- **A forwarder that NACKs at once for a frame that it only sensed.** On one such frame the requests doubled. On two there was no gain beyond the noise.
- **A bonus for a forwarder whose report shows a lack.** No gain.
- **Other prices.** A first frame at 3.5 in place of 2.5 saved 0.01 of data at most, and requests took it back. Repeats at 14 in place of 8 saved nothing.
- **A console that repeats until a coding vector names its fragment,** after 10 or 16 slots. It gained on one post of two, within the noise.

Data did not get cheaper, but 0.01 dearer. It stays near one frame from each forwarder, and [a thinner backbone](backbone.md) costs more in misses. What lanes save is the asks.
