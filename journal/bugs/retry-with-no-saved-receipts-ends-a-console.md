# A retry at another console ended that console

A test of the roster found it, before any release.

**Cause.** The new merging of a retry's receipts with those of the logbook threw where the logbook had none.

**Fix.** With none, there is nothing to merge.

**Test.** `KeptLogbook.TakesARetryOfWhichItHasNoReceipts`.
