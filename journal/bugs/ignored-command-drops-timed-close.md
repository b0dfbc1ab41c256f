# An ignored command drops a timed "close"

**Found by** the tester of `act`'s fixes. That took a start at the present, and a restart of `act`.

**Cause.** `act` did not save how far it had read, so a zone's "sound" passed for a command that it had missed.

**Fix.** It saves that with the waiting command.

**Test.** `LostHistory.ACommandThatItHadRead…`.
