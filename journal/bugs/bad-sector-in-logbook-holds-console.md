# A bad sector in the logbook kept a console off for a minute

**Found by** the tester of the operator's tools.

**Cause.** The logbook and the notebook waited for failed reads as long as the node's own store does, before the node began.

**Fix.** They do not wait, since the node's store has waited for the same card. They still mend nothing unless the card passes ten probes in a row.

**Test.** `StoreTest.AStoreBesideTheNodesOwnLooksOnlyAFewTimesAtABadSector`.
