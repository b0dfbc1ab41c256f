# A "close" of unknown age expires behind a move

**Found by** the tester of the page and the tools.

**Cause.** An expiry that read `unknown` on arrival counted as timely only for a command with a start time.

**Fix.** It does for every safe command. A node that has not caught up knows too little for that, so there the age at first sight is worked out once the age is known.

**Test.** `Position.ThatIsSafeAndMayHaveComeInTimeDoesNotExpireBehindAMove` and `Position.ThatIsSafeIsJudgedByItsAgeWhenFirstSeenOnceThatIsKnown`.
