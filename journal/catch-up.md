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
