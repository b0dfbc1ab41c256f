# A start at the present drops a timed "close"

**Found by** the tester of the core.

**Cause.** `act` took an entry that the node had skipped for one that was given up.

**Fix.** A safe command that the node has skipped is kept, and its time runs on in `act`.

**Test.** `Position.ThatIsSafeKeepsItsTimeThoughTheNodeStartsAtThePresent`.
