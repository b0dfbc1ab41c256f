# A dated retry went out before its console had read the urgent command

**Found by** the tester of the fixes to urgent commands. An older "sound" followed its "stop" at a console that was 500 entries behind.

**Cause.** It waited 3 s at most, and so did an "open" once any other command waited.

**Fix.** An "open" or "stop" never goes unchecked. It is given up once it has held a command for its targets for 15 s, or a "close" for 3 s, and an urgent one passes it. Other routine retries wait 15 s, or until 15 s before their expiry.

**Test.** `KeyDate.ARetriedOpenWaits…` and the two after it.
