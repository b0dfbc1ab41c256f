# sign-off let a needed voter go

**Found by** the tester of the core. Of three voters one had been dead for 20 s. A console was told that it could be switched off, and the order stopped.

**Cause.** An idle mesh takes minutes to notice a dead voter, and the advice did not wait for that.

**Fix.** In a mesh of under nine, a voter that signs off calls the roll, and counts only those that answer within 5 s. A larger mesh is not asked, since a call there also unseats the slow.

**Cost.** Such a sign-off takes a second more, or 5 s while a voter is off.

**Test.** `OrderSeats.AConsoleKnowsThatItsVoteIsNeededIfAnotherVoterHasOnlyJustDied`.
