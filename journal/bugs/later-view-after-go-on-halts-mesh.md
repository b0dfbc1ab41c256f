# A relay from the burnt side halted the mesh

**Found by** the tester of the operator's tools. After `go-on`, a relay returned from a later view of the dead voters, with a shorter log. Every node adopted that view and halted.

**Cause.** A checkpoint two or more views on was judged by its count of messages, pulses included.

**Fix.** One with a shorter log is refused, with an alarm.

That left a dead view with an equal or longer log, which [a later fix](console-back-after-go-on-halts-mesh.md) covers.

**Test.** `OrderHistories.ALaterViewWithAShorterLogIsNotAdopted`.
