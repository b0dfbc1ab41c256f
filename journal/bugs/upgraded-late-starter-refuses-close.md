# A late starter of 2.0.0 refused the first "close" after the upgrade

**Found by** the tester of the operator's tools. It failed with "cannot tell if it applies".

**Cause.** Its folder had no bound on the stamps that it had given up, and no entry to take one from.

**Fix.** The saved commit point is that bound.

**Test.** `FormerLateStart.TakesItsBoundFromTheSavedCommitPoint`.
