# Two urgent retries in a row lost a zone's "close" at all its gates

**Found by** the tester of the clients' record.

**Cause.** The older one waited for the verdict on a newer one only if that had come after it. So it went out whole, and yielded.

**Fix.** It waits whichever came first.

**Test.** `KeyDate.AnUrgentRetryBehindANewerOne…`.
