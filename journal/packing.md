# Packing short commands

## The problem

Admission counts fragments, so a 20-byte command used as much of the channel as a 200-byte one. Offered 100 a second (`size20-100`), the mesh delivered 33, with a p99 of 130 s.
A throwaway trial that packed the scenario's commands beforehand gave 2.45 s at a cost of 0.10. The aim was 3 s at 0.2, with no loss elsewhere.

## Where a pack lives

| option | why not, or why |
| --- | --- |
| in the transport, with a stamp for each command | stamps stay unique, but watermarks count messages and the transport infers missing fragments from those counts |
| as one entry, which readers split | indexes, receipts and conditions would all need a second number |
| as one message, which the log splits as it appends | chosen: ordering, coding and refill are unchanged |

The price is that a pack's entries share a stamp. So [a proof](proofs.md#one-signature-for-a-pack) covers the whole pack, in its order.

A node keeps a bounded number of unsaved entries, and that bound must exceed all that can become stable at once. So each packed command counts in its source's
window of 256. One console can therefore have 256 commands under way, which is about 150 a second.

## When to wait for company

Packing only what happens to be queued is not enough. Consoles spend their admission on single commands until the mesh is congested, and it stays so.
But a wait costs its whole length where the channel has room. Each rule below holds the next message for up to 0.9 s after a short one. Cells are p99 in seconds, over three to six tuning
seeds. The transport changed meanwhile, so the second column has the figure without packing, from the nearest build, in brackets.

| wait if | `size20-100` | `steady-10` with 20 bytes | commit |
| --- | --- | --- | --- |
| never | 14 to 27 | | |
| the console's own rate is over 2.2 a second | 2.2 to 2.7 | 2.6 to 2.9 (1.6 to 2.1) | `d439134`, "Pack a console's short commands into one message" |
| it has 6 commands under way, or the mesh 24 messages | 2.6 to 4.5 | 2.3 to 2.8 (1.7 to 2.1) | `d374545`, "Gather short commands only while the console or the mesh is busy" |
| the mesh's 24 alone | 3.3 to 12 | 1.7 to 2.1 (1.7 to 2.1) | |
| it has 2 under way, but stop at a lull of 0.3 s | 2.3 to 2.4 | 2.4 to 2.7 (1.7 to 2.1) | `66880bd`, "End a console's gathering at a lull" |
| its last message held 3, or the mesh's 24 | 2.5 to 4.9 | 1.7 to 2.1 (1.7 to 2.1) | `4ac8c0c`, "Gather only after a full message, or in a busy mesh" |
| **that, or nothing was ordered for 4 s** | **2.4 to 2.6** | **2.0 to 2.2 (1.8 to 2.1)** | `0a86cc2`, "Gather short commands in a mesh that is waking, too" |

The wrong guess was that a console can tell from its own rate. Load is uneven: the busiest console of `steady-10` gets 3.6 commands a second, and the quietest of
`size20-100` gets 2.6. Only the mesh's state tells them apart.

The rules that watch the mesh then failed at the start. In one traced run, every command that took over 3 s came in the first six seconds, while the mesh woke from idle and
consoles still sent single commands. A mesh that has been quiet is slow for a lone command anyway, so there the wait costs little.

Without one of the three conditions, `size20-100` takes this long:

| left out | p99 |
| --- | --- |
| none | 2.4 to 2.6 |
| a message of three | 2.9 to 3.7 |
| the mesh's backlog | 2.7 to 3.1 |
| the quiet mesh | 2.7 to 3.0, and up to 4.4 on an earlier build |

Under the first rule and with packs of 200 bytes, a wait of 0.5 s gave 3.1 to 10 s, 0.7 s gave 2.3 to 3.5, and 0.9 s gave 2.2 to 3.1. Packs of 220 bytes took the last to 2.2 to 2.5.

The wait ends when all that was sent is accepted. Otherwise a client that awaits each answer, in a mesh that answers in milliseconds, would be held to about one command a second.

## On fresh seeds

Seeds 101 to 106 for the first row, and 101 to 103 for the next four, all with 20-byte commands. Cells are p99 and cost.

| load | unpacked | packed |
| --- | --- | --- |
| `size20-100` | about 130, 0.30 (seeds 1 to 3) | 2.40 to 2.50, 0.09 |
| `steady-3` | 3.8 to 4.7, 0.51 | 3.9 to 4.6, 0.51 |
| `steady-10` | 2.3 to 2.4, 0.55 | 2.6 to 2.8, 0.54 |
| `steady-30` | 2.7 to 3.3, 0.30 | 2.6 to 2.8, 0.28 |
| `one-console-30` | 3.5 to 10, 0.33 | 4.2 to 4.5, 0.07 |
| 17 incidents of seeds 1 and 2 with short or mixed commands | geometric mean 8.2, worst 50, 0.56 | 6.8, worst 20, 0.50 |

So there is a loss at ten short commands a second: 0.4 s on that build, and 0.1 s on the faster one of the first table's last row. One console at 30 a second loses
0.8 s on two seeds of three, since a fifth as many messages make a light load. A body of 110 bytes or more starts no wait, and two such never share a frame.
