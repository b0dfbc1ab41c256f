# An emptied gate dropped a "close" that it had missed

**Found by** the tester of the clients. The "close" got no report either.

**Cause.** An "open" from before the data folder began counted as perhaps carried out, though `act`'s own file showed that it was not.

**Fix.** A command lacks a record only if `act`'s file began after it too.

**Test.** `EmptiedGate.TakesACloseThatItMissed…`.
