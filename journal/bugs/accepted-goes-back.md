# `accepted` went back to `pending` after a restart

**Found by** the tester of the disks: a console with a slow card lost power just after its answer, and came back out of range.

**Cause.** `accepted` was told before it was saved, since it rests on the voters' disks.

**Fix.** Every state, index and favourable verdict is told once it is durable. A wait for `accepted` also waits for the index, so that a revocation ordered just before it shows. A console raises an alarm if an admission shows that the log lacks what it called accepted.

**Cost.** One more sync before `accepted`. A console with a full disk says `pending` until it has room.

**Test.** `CommandQueue.TellsEachStateOnlyOnceItIsTrue` and `SaysSoIfTheLogHasLostWhatItCalledAccepted`.
