# A restart left a delivered command pending for good

Found by the tester of the keys' fixes. It came with the fix of [a console with a gap](refilling-console-accepts-forged-command.md). A console that had started at the present restarted while it held back an entry of its own for the count of orders. That command never got its index or its receipts.

**Cause.** Held entries were in memory only, and the log announces an entry of its judged prefix once.

**Fix.** At boot, a console looks up by stamp each booked command that has no index, and holds its entry again. Releasing an entry now also starts the watch for its receipts, which may have gone idle during the hold.

**Cost.** One binary search of the log at boot for each such stamp.

**Test.** `VerdictAtPresent.ACommandThatWasHeldBeforeARestartIsAcceptedAfterIt`.
