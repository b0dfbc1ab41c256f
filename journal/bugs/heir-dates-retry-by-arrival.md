# A passed "close" was cancelled by an older urgent "open"

**Found by** the tester of the clients' record.

**Cause.** The heir compared the wait of the "close" with the arrival of the other's retry.

**Fix.** Only a first try is dated by its arrival there. Otherwise the order is in doubt.

**Test.** `Precedence.NorThanARetryWhoseFirstTry…`.
