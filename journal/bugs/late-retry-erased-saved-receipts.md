# A late retry erased saved receipts

**Found by** the testers of the operator's tools and of the disks. After 4,096 later commands, a retry turned a saved "done" into "unknown".

**Cause.** The retry gets a new ticket with blank receipts, which the logbook saved under the same index.

**Fix.** A repeat's receipts only add to those on record. A first try's are not merged, since those are the node's whole knowledge.

**Test.** `KeptLogbook.ALateRetryOnlyAddsToTheReceipts`.

**The first fix crashed a console** at the retry of another console's command, for which the logbook has no receipts. The developer of the roster met that within ten minutes, and mended it.
