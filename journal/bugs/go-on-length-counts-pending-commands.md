# A mistaken go-on drew the running mesh into its view

**Found by** the tester of the order's fixes. A cut-off console had three commands pending, and the mesh accepted one. After `go-on` at that console and a heal, all the mesh jumped to its view and stopped for good. After a rightful `go-on`, a returning relay with another log of equal length halted its neighbour.

**Cause.** The length that a view records at the skip counts the pending commands that the order itself keeps. Any log that was no longer passed for a part of it.

**Fix.** The view records the tip, with its hash. A node follows if it has just that tip, or a shorter log and no view past the one that the order ended.

**Rejected.** Recording the length before the decision: nodes learn of it at different lengths, some from a checkpoint.

**Cost.** Eight bytes in a whole checkpoint after an order to go on. A unit from a later view of the lost side must be emptied if its log is shorter, even where it does not differ.

That still trusted a shorter log of the ended view, or one that an earlier order gave up, until [a later fix](second-go-on-halts-running-mesh.md).

**Tests.** `OrderHistories.SoDoesOneWhoseLogIsShorter…` and `AndOneWithAnotherLogOfTheSameLength`.
