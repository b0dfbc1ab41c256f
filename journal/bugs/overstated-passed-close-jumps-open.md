# A passed "close" with an overstated wait jumps the heir's "open"

**Found by** the tester of the fixes to urgent commands. The gate opened last.

**Cause,** as read. A passed command overtakes only what came before its earliest time.

**Fix.** The first console tells which part of the wait was only claimed. The heir goes by the time at which the command reached that console.

**Test.** `Precedence.AndSoItDoesIfItsWaitIsOverstated`.
