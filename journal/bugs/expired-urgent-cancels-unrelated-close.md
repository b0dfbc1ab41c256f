# An urgent command that reached nobody cancelled a "close" for another gate

Found by the tester of the console's fixes: an outdated console stamped both, stalled, and was dropped. The urgent one expired, and the "close" was `cancelled` by it.

**Cause.** The queue remembered the last urgent command to a zone that it had stamped, and forgot a void stamp only if that command was queued again. Forgetting it also hid an earlier one that had been accepted.

**Fix.** The queue keeps each such command from the last accepted one on, and takes it out where its stamp is found void. There is no cost.

**Tests.** `Zone.AnUrgentOneWhoseStampIsVoidHasPassedNothing` and `Zone.AVoidStampDoesNotHideThatAnEarlierUrgentOneHasPassed`.
