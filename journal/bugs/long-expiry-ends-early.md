# A long expiry ended early

**Found by** the tester of the clients: one of 2,079 s travelled as 2,048.

**Cause.** Seven digits travelled, rounded down.

**Fix.** A spare shift escapes to the exact value. Values that were exact keep their bytes, so stored entries hash as before.

**Cost.** Up to 3 bytes for an expiry over 127 s.

**Test.** `CommandBody.ALongExpiryIsExact` and `AnExpiryThatWasRoundedKeepsItsBytes`.
