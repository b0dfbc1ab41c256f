# An upgraded gate refuses every command as superseded

**Found by** the tester of the core. Under 3.0.0 its last move had been given up by `go-on`. No release had this.

**Cause.** The old file kept the index of that move, and new commands were sorted before it.

**Fix.** A move with no cursor precedes all that is read.

**Test.** `FileOf300.SupersedesNothingByAMoveOfAHistoryThatWasGivenUp`.
