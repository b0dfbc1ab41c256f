# An index that was told as accepted could change

**Found by** the audit, which then excused it.

**Cause.** A console with a gap in its log told a first try's index at once. But a retry at another console may have been the faster.

**Fix.** It tells none until the log has judged the entry, unless no other try can exist. So such a console answers later, or with no index.

**Test.** `Retry.AFalseFirstTryMakesNoSecondCommand`.
