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

A lone node refills at 13 to 20 a second, not 40. Three attempts to raise that failed. Catch-up times in `heal-node`, in seconds, on the same commit within each pair:

| attempt | with | without |
| --- | --- | --- |
| the node names a host, which also sends in every slot that nobody near it owns (in `d7b4b5d`, removed in `2b7cf13`); seeds 1 to 5 | 5.4, 4.2, 5.4, 15.2, 7.2 | 5.4, 4.3, 6.9, 8.8, 8.6 |
| the same, for a node with one neighbour; seeds 1 and 2 | 3.0, 5.1 | 3.6, 6.1 |
| nodes that are not forwarders give way to the first symbol that they overhear; seeds 1 to 5 | 5.7, 4.3, 5.5, 9.2, 7.7 | 5.4, 4.3, 6.9, 8.8, 8.6 |
| servers slow down when a client gains under a quarter of what is sent; seeds 101 to 103 | 21.2, 14.2, 4.7 | 5.6, 10.4, 4.2 |

Forwarders own nearly every slot, so a host had few to spare. And the collisions were not refill's own: `frames.csv` showed over 200 short frames a second around
the slowest nodes, which then heard about one frame in ten. With errands switched off, at `c26b076` and on seeds 101 to 103, `heal-node` took 3.1 to 4.0 s and `heal-region`
2.0 to 5.8 s, but cost rose to 0.65. These runs all sent checkpoint requests in random slots.
