# A "close" of unknown age expires behind a move

**Found by** the tester of the page and the tools.

**Cause.** An expiry that read `unknown` on arrival counted as timely only for a command with a start time.

**Fix.** It does for every safe command.

**Test.** `Position.ThatIsSafeAndMayHaveComeInTimeDoesNotExpireBehindAMove`.
