# A relay from the burnt side halted the mesh

**Found by** the tester of the operator's tools. After `go-on`, a relay returned from a later view of the dead voters, with a shorter log. Every node adopted that view and halted.

**Cause.** A checkpoint two or more views on was judged by its count of messages, pulses included.

**Fix.** One with a shorter log is refused, with an alarm.

**What is left.** If the mesh has ordered nothing since, it still takes the dead view, and needs `go-on` again.

**Test.** `OrderHistories.ALaterViewWithAShorterLogIsNotAdopted`.
