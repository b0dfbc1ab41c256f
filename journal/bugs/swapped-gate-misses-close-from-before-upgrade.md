# A swapped gate does not take its zone's "close" from before the upgrade (open)

**Found by** the developers, in a mesh whose roster release 2.0.0 had changed.

**Cause.** Only the old unit's disk said when it joined its zones. That release's register has one revision for the whole roster, and its entries have none.

**Tried.** A new disk took its present zones to have held from the start. The gate then got its "close", but `RosterAtNode.AUnitThatMayHaveBeenCarried…` failed: a gate that had joined later would obey commands that were never meant for it. The two have the same log and the same bundle, so this was undone.

**Test.** `test_a_swapped_gate_gets_its_zones_close…` is expected to fail.
