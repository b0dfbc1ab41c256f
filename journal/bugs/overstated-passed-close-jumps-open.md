# A passed "close" with an overstated wait jumps the heir's "open"

**Found by** the tester of the fixes to urgent commands. The gate opened last.

**Cause,** as read. A passed command overtakes only what came before its earliest time.

**Open.** No fix has been tried. `Precedence.OpenBugAndSoItDoesIfItsWaitIsOverstated` is expected to fail.
