# A boot drops a "close" that awaits its proof

**Found by** the tester of the page and the tools, with `act` started before its node. No release had this.

**Cause.** The file did not say that a proof was awaited.

**Fix.** It does.

**Test.** `SwappedGate.StillAwaitsTheProofIfItStartsBeforeItsNode`.
