# A console with a gap called a forged command accepted

A known issue of the developers' own. A console that had been off while it was replaced leapt over the order, was admitted, and sent a command. It said `accepted` with an index, and every other node said `forged`. In the test that took 2 of 5 seeds.

**Cause.** It took the orders that it knew for all. Those in a gap come as notices, and nothing says when the last has come. Besides, a command read `accepted` before it had an index, and a wait that ran out then succeeded.

**Fix.** The console asks, by a notice, how many orders lie before the end of its gap, and any node with the whole log answers. It holds its own entries back until it has that many. A command reads `pending` until it has its index.

Waiting for the refill would have needed nothing on the air, but a replacement would then hear of no command for hours. Putting the count in checkpoints fails when their maker has a gap too.

**Cost.** One flood for each leap of a console that then sends, and one round trip to a neighbour for its first command. A command whose own entry lies in a gap is `pending` until that is refilled.

The first fix left out consoles with no keys, and a story showed one from an old register saying `accepted` before it had fetched any proof. So the answer also says whether the log has proofs. If it has, such a console waits for its refill, and leaves a command `pending` for good if it still cannot tell.

**Tests.** `VerdictSeeds.AConsoleThatHasLeaptOverItsRevocationCallsNoCommandAccepted`, `VerdictStory.AConsoleThatIsFetchingTheLogNeedsNoRefillToCallItsCommandAccepted`, `AConsoleFromAnOldRegisterCallsNoForgedCommandAcceptedWhileItFetchesTheLog`.
