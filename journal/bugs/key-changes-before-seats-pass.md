# `revoke` or a power cut just after swaps stopped a small mesh

**Found by** the tester of the seats' fixes.

**Causes.** A replacement takes its seat only once it has refilled its log, and the change of key silenced the old unit before that. After a power cut both units answered for the seat, and the new one's blank answer could hide the old one's in every round.

**Fix.** The notice of a shared id names the holder's boot. The key waits while the seats that other boots hold are more than the mesh can spare. [One of two seats](seat-of-two-does-not-pass.md) never passes, so there it does not wait.
Once a round has failed, a blank replacement waits 2 s in each further one, and keeps silent if the seat has a true answer. No quorum changes.

**Cost.** `revoke` lasts until the new units have refilled, and ends with 4 if that passes its timeout.

**Tests.** `SeatDuringRefill.*` and `SeatHandover.TheNewUnitsGetTheSeatsIfTheyFirstStartAfterAPowerCut`. Before, the key stopped 9 meshes of 9, and the power cut 4 of 21.
