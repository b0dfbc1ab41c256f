# A damaged console confirmed a given-up "close"

**Found by** the tester of the core. A `go-on` had put an "open" at its index, and the retry got that one's receipt.

**Cause.** Damage drops the log's records, so the node may join any history. The book kept its indexes, and never compared them with the new log.

**Fix.** An index that lies past the log at a boot takes no receipt until the log has that entry. If its stamp differs, the command is in doubt.

**Test.** `Boundary.ADamagedConsoleTakesNoOtherEntrysReceipt`.
