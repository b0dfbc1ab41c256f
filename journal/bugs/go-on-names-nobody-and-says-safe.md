# Status and go-on named the wrong voters

**Found by** the tester of the operator's tools. With five voters and a console dead, status blamed the console, and `go-on` named nobody and called that safe.

**Cause.** Status went by one sign in each kind of pause, and `go-on` took an empty list for a minority.

**Fix.** After 40 s every running voter has frozen, so those that have not promised are missing. So is one that has not followed the newest round, and a wiped one when there is no quorum.
A voter that has promised is not missing for confirming nothing. A node with a gap in its own log blames no voter, since they may share it. `go-on` says when it cannot tell.

**Tests.** `OrderMissing` and `tests/e2e/test_voters.py`.
