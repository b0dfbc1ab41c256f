# The right side stayed halted

**Found by** the tester of the operator's tools. After the wrong side was emptied, as advised, its neighbours stayed halted for good.

**Cause.** Nothing cleared a halt.

**Fix.** A node goes on once the neighbour that differed shows this node's history at or past that entry. A restart alone clears nothing, since the wrong side may restart too.

**Test.** `Log.GoesOnOnceTheNeighbourThatDifferedHasThisLog`.
