# Going far back replays an old "close"

**Found by** a reader of the code.

**Cause.** After a lost history `act` passed over only the commands whose outcomes it still had, which are the last 256.

**Fix.** It passes over all through the newest one that it knows.

**Test.** `LostHistory.ReplaysNoClose…`.
