# Catching up: checkpoints and coded refill

## The problem

One node must fetch 40 entries a second and a region of 100 must fetch 12, beside live traffic, with requests that do not grow with the region. A neighbour has only
8 to 20 chances a second to send and loses 30% of them, so no single server is enough: most of a node's neighbours must serve it at once, without talking to one another.

## Options

| option | why not, or why |
| --- | --- |
| ask one neighbour for listed entries | at most 14 a second |
| ask several, a share each | needs a fresh list after every loss, and a frame helps only those that lack that entry |
| code a block of bytes, whatever entries it holds | packs short entries, but the entries that a node already has are then no help, and the block at the tip cannot be served |
| **code 16 entries, one symbol each, with layers for long ones** | any symbol from anyone is useful, and a request is a count |

The first three were set aside by that arithmetic, not built. The variants of the fourth were run on the model described in
[notice-gossip.md](notice-gossip.md), in which a node has 11 chances a second. Means of nine runs, from the heal:

| variant | one node, 600 entries, a second | 100 nodes, 50 entries, s | requests, 5 / 50 / 500 nodes |
| --- | --- | --- | --- |
| a report every 150 ms while symbols arrive (`51cd188`) | 29.5 | 4.3 | 2 / 9 / 190 |
| the same, an overheard symbol counted as 0.5 | 24.6 | 4.5 | 2 / 7 / 105 |
| the same, counted as 1.6 | 31.6 | 4.2 | 2 / 10 / 223 |
| **reports ride on symbols, and among others only a lull calls for one** (`60cf980`) | 31.4 | 4.0 | **2 / 2 / 5** |
| the same, but a node passes on only what it has decoded | 33.3 | 6.8 | 2 / 3 / 61 |
| the same, and a node also serves neighbours of higher rank | 32.1 | 4.1 | 2 / 2 / 5 |

Passing on undecoded symbols is what brings a region within 5 s. Serving neighbours of higher rank gained nothing, and could keep two nodes talking for
ever about an entry that neither has.

## Mistakes

- A server mixed only the range of its neediest client. With scattered damage each range was one entry, so nothing was coded. It now mixes all clients' ranges four times in five.
- A request named the neighbour last heard ahead. The fault search found a node whose chattiest neighbour could not hear it. From the third request on, every other one is open to all.
- A node that began asking just before it was jammed had backed off for 10 s by the heal. A neighbour heard again after a silence now resets the backoff.
- Live traffic first got only 1.2 s to move a frontier. In a congested spot, nodes three parcels behind adopted checkpoints, and their refill took the slots that
  would have kept them up. It now gets 2.5 s, and a node that was deaf or cut off does not wait at all.

## On the real transport

A lone node first refilled at 13 to 20 a second, not 40. Three attempts to raise that failed. Catch-up times in `heal-node`, in seconds, on the same commit within each pair:

| attempt | with | without |
| --- | --- | --- |
| the node names a host, which also sends in every slot that nobody near it owns (in `d7b4b5d`, removed in `2b7cf13`); seeds 1 to 5 | 5.4, 4.2, 5.4, 15.2, 7.2 | 5.4, 4.3, 6.9, 8.8, 8.6 |
| the same, for a node with one neighbour; seeds 1 and 2 | 3.0, 5.1 | 3.6, 6.1 |
| nodes that are not forwarders give way to the first symbol that they overhear; seeds 1 to 5 | 5.7, 4.3, 5.5, 9.2, 7.7 | 5.4, 4.3, 6.9, 8.8, 8.6 |
| servers slow down when a client gains under a quarter of what is sent; seeds 101 to 103 | 21.2, 14.2, 4.7 | 5.6, 10.4, 4.2 |

Forwarders own nearly every slot, so a host had few to spare. And the collisions were not refill's own: `frames.csv` showed over 200 short frames a second around
the slowest nodes, which then heard about one frame in ten. With errands switched off, at `c26b076` and on seeds 101 to 103, `heal-node` took 3.1 to 4.0 s and `heal-region`
2.0 to 5.8 s, but cost rose to 0.65. These runs all sent checkpoint requests in random slots.

## Booking the slots

A trace of one node showed why. Its neighbours sent some 100 symbols a second and it heard 10 to 35, since owned slots are shared between nodes that cannot hear each
other. The earlier host had only the slots that nobody owned. What was missing is that the *other* neighbours keep quiet, and only the node itself can ask all of them.

Figures are from the catch-up stories' 100-node field at 5 commands a second, without errands, as the range over seeds 1 to 5 or more.

| one node, 500 entries | a second |
| --- | --- |
| every neighbour in its own slots | 22 to 26 |
| a host in 16 slots of 24, one report a period | 33 to 41 |
| two reports a period; a host that has nothing left to send goes round the blocks again | 38 to 51 |
| the same, and other servers go before live traffic in the unbooked slots | 30 to 47 |
| they take only idle slots, and a node that was deaf can still open its former neighbours' frames | **42 to 49** |

The last step removed up to 2 s in which the node, having dropped its neighbours, waited for a hello. Letting the node judge the load for itself failed: the burst of
pieces after a heal looked like heavy load, and it booked 4 s late. Its host now judges.

A region of 20 took 8 to 11 s for 50 entries. Half of that was noticing: the first frame after the heal let the frontier take one old step, which looked like health.

| region of 20, seeds 1 to 8 | 50 entries, s | 300 entries, a second |
| --- | --- | --- |
| refill gets one slot in three | 4.1 to 8.2 | 12.5 to 17.8 (seeds 1 to 4) |
| refill always goes first | 3.7 to 6.8 | 11.5 to 19.0, and once 7.6 |
| only nodes with a whole log put it first | 3.8 to 6.6 | 12.9 to 17.3 |
| a node sends 0.6 symbols for each new one that it gets | 3.6 to 6.5 | 12.5 to 18.2 |
| it goes first unless the sender lacks over 64 entries | 3.7 to 6.8 | 13.8 to 17.1 |
| **the same; no live frames while a checkpoint is awaited, four more spares in it, an overheard symbol counted as 2.3, reports in random slots** | 3.1 to 5.4 | 12.5 to 19.5 |

Shorter lulls and a higher bar for passing on undecoded symbols changed nothing beyond the noise. A region still misses 5 s on some seeds: a node
there hears one frame in six of those sent around it.
