# Voters that never came back counted as spare

**Found by** the tester of the order: status said four were spare, where two were.

**Cause.** A new view forgot whom its quorum had gone on without.

**Fix.** They count as lost until they confirm something, and are called at once.

**Test.** `OrderPowerCuts.AVoterThatNeverCameBackIsNotCountedAsSpare`.
