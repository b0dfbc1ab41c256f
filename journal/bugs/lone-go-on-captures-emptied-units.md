# A relay that had a needless `go-on` captured emptied units

**Found by** the tester of the core. The relay was back amid a working mesh, and the alarm of a split was up. A swapped console joined the relay, and its "close" was accepted there but never reached the gate.

**Cause.** `Timeline::adopt` moved an empty log to any higher view. After a rightful order that is right.

**Fix.** A history that knows of a split, has no console and has logged nothing calls itself a dead end, and nobody takes its checkpoints. It saves that, since a power cut ends the alarm.

At first it looked only at the entries since the last order. The tester of the seats then gave two rightful orders, with a command between them, and a new console joined the voters that the first had given up. It now looks back to the first order (`DeadEnd.*`).

A developer's story found a way round it. While the mesh was still in the view that the order had ended, a new unit followed the relay's decision, and needed no checkpoint. A node with no history now takes such a decision only if it knows the order or a proposal (`LapsedGoOnStory.NorDoesItJoinThatRelay…`).

**Cost.** If the order was rightful and the operator empties the other side, those units join only once the alarm has lapsed. That took 191 s in one run.

**Rejected.** Giving no checkpoint at all: the sound side learns of the split by refusing one. Staying a dead end for good: once the operator has emptied the other side, it is the only history.

**Tests.** `LapsedGoOnStory.AnEmptiedConsoleJoins…` and the two after it.

**Left.** A unit can still join the relay before the alarm is up, or in a mesh that has had an earlier `go-on`. The relay [must be emptied](needless-go-on-strands-relays.md).
