# Choosing founders, and using their entry once

## Which nine

The founders vote until the mesh replaces them. Should five of nine be lost first, delivery pauses for good. With no places on
the roster all that can be done is to draw lots. With places, the question was whether a rule is worth its code.

Both were measured on 300 generated fields of 600 nodes (`hex`, `lines` and `scatter`, seeds 1 to 100), each swept by a
straight front from 36 bearings: 10,800 cases a row.

| rule | a tenth of the nodes holds 3 founders or more | a third holds 5 or more | 40% hold 5 or more |
| --- | --- | --- | --- |
| lots | 5.4% | 14.6% | 26.8% |
| the middle of each ninth of the relays | 0.0% | 0.0% | 0.1% |

Three matters because seven of nine are needed at founding and after a power cut. The second rule halves the relays along their
longer side until there are nine equal groups. It is used when most relays have places, and lots otherwise.

Not built: taking each next founder as far as possible from the others, which puts them on the rim, where links are fewest and
every crossing is longest; and k-means, whose groups are equal in extent and not in nodes, so that the side with most founders
need not be the side with most nodes.

## The entry

A founder that starts twice from an empty disk under the same boot id can vote twice, and fork the log.

| option | why not, or why |
| --- | --- |
| every founder's bundle says so for good | any wiped disk repeats the entry |
| a flag for the first start | a service's command line is the same at every start |
| a file in the bundle that the first start deletes | safe on the unit, but copying the bundle again from the laptop brings it back |
| that file, and `emberline install` moves it | chosen: the obvious way to reinstall is now the safe one |

`install` removes the source's entry before it writes the unit's. A power cut in between loses a founder, which the mesh
survives twice; the other order would double one. A copy of unused bundles made by hand still duplicates entries, which
[count for nothing on a unit that has used its own](bugs/restored-founder-entry.md).

Founding again is only provisioning into a new folder. Keeping the key and changing just the founders would save nothing, since
every bundle lists them, and units that missed the change could found a second order under the same key.

## How many

Founding counts as a power cut, so it needs a majority and two more. With a fifth of the relays dead on arrival:

| founders | needed | meshes that never start |
| --- | --- | --- |
| 9 | 7 | 26% |
| 10 | 8 | 32% |
| 15 | 10 | 6% |
| 21 | 13 | 1.4% |
| 31 | 18 | 0.1% |

These are binomial figures. The count is odd, since an even one is worse than the odd one below it, and 31 is the most that a set of voters holds. Only view 0 has so many, and it confirms nothing, so the transport
still sees nine. Founding 600 nodes takes 10 to 13 s. `duds` delivered everything on seeds 101 to 120.

Founders were at first listed by id, and view 1 took the first nine that answered: so the lowest ids, which tend to be dropped side by side. The list is now in the order of the lots, after the nine chosen by place.

## A drop that works from its first dozen

With 18 of 31 founders drawn from the whole roster, nothing was ordered until half of it had landed. Any two sets that may found must meet, so if some dozen may, the rest must not: that dozen has to be named.

| who founds | why not, or why |
| --- | --- |
| the first console alone | one copied or lost disk founds twice, or never |
| a majority of the consoles | a roster may hold 200, most of them spares |
| the relays nearest to the first console, always | a guess at the order of the drop. Every mesh would begin with its voters in one spot, and with a fifth dead on arrival one in ten would not begin |
| `go-on` at the first dozen | the other founders could still begin a second order |
| **the roster's first `wave`** | chosen. A roster without that column founds as before |

Only the last was built. Moves of voters had ended after four rounds, and needed a field four hops wide, so the first dozen would have kept every seat. Now a cramped voter's offer stands until a relay three hops from all the others takes it.

On a field of 991 that grew from a first wave of 50, by 25 relays every 8 s and at one command a second, all 373 commands were delivered, and accepted within 7.4 s. The cost was 1.44, over half of it the newcomers' hellos and refill. That is one run.
