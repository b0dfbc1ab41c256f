# A node that started at the present called a new console forged

The tester of proofs and revocation started a relay at the present, and it called an added console's commands `forged` until the order came as a notice.

**Cause.** "No such console" and "its order is not here yet" were one answer.

**Fix.** `OrderWatch` says when orders may be missing. Then an entry is held back if its console is unknown or its proof fails. While the key in use
shows that an order *is* missing, every entry is held back, so a void console's is not `authenticated` either.

**Cost.** Nothing says that the last notice has come, so the doubt ends after a minute of hearing the mesh with no new order. An entry that is truly forged
holds such a node's readers up for that long, and meanwhile proofs are checked on the radio's thread.

**Test.** `VerdictStory.ANodeThatStartedLateWaitsForTheOrderThatNamesAConsole`.
