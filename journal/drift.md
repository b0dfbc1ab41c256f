# Where ordering departs from DRIFT

DRIFT is Pleisch, Clouser, Nesterenko and Schiper, "DRIFT: Efficient Message Ordering in Ad Hoc Networks Using Virtual Flooding", SRDS 2006. Only its
abstract could be found, so this compares with that and no more. It describes a total order multicast over flooding, derived from a simple one for wired networks,
in which unrelated message streams carry the causality information that lets messages be delivered. It says nothing of crashes.

Kept: every console stamps for itself, nobody assigns the order, and clocks ride on frames that leave anyway.

| departure | the problem | what it costs |
| --- | --- | --- |
| Delivery also waits for a majority of voters | Waiting for every clock means that one dead console stops all. To go on without it, the mesh must agree on where its commands end, and no node may have delivered past that. With the rule removed, the first story fails. | one more trip, from the voters outwards |
| Views, ended by a plan or by Paxos | Consoles join, leave, die and restart. | a stall of seconds when one dies |
| Clocks follow mesh time | A pure Lamport clock passes a command only after hearing of it, which is a round trip. One that follows time is already past it. | nothing: safety never depends on it |
| Marks count parcels, and parcels carry no number | A 200-byte command leaves 55 bytes of a frame for everything else. | a parcel proves nothing by itself, so unmatched marks must be kept |
| Tallies | One number for all sources proves as much as a mark from each. | true only within a view |
| Coded forwarding in place of flooding | Flooding costs a frame per node at least, and the budget is 0.6. | see the forwarding entries |

## Departures from our own first design

The design was checked beforehand on two abstract models. Building it turned up no error in its safety rules, so the models were not extended. These things changed:

- **No marks for proposed views.** Only decided views have marks, so a view needs only its number on air. The hash in a decision remains, to notice forks. A new
  source's *head start* gets back most of the time: it stamps nothing in its first 256 ticks, so nobody waits for its first mark.
- **Checkpoints in place of a chain of views** ([checkpoints](checkpoints-and-cuts.md)).
- **Promises name the laggards** ([patience](patience.md)). The models gave every node the same patience, which hid a livelock.
- **Live boots outbid** each other for a console's lane, where the design had askers publish clocks. It needs no marks for nodes that have no lane, and tells a
  restart from a second copy in an idle mesh too.
