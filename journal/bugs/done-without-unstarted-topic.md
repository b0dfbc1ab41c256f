# A shared "close" is done without a topic that has never started (open)

**Found by** a tester of `act`.

**Cause.** A topic is known only by the file that it writes as it first starts.

**Not fixed.** Until then the unit looks like any with one topic. Waiting for another would delay every new gate's confirmations, and no wait is long enough.

**Test.** `ActOpenBug.ACloseIsNotDoneWithoutATopic…` is expected to fail.
