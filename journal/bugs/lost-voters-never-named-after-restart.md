# With no voter left after a power cut, nothing named them

**Found by** the tester of the core. The console said `not_admitted` for ten minutes, and `go-on` told the operator to wait.

**Cause.** Only a waiting message or a promise counted as a sign that the voters owed something.

**Fix.** So does a request to join that running voters would grant. After 40 s the pause is `voters`.

**Test.** `OrderMissing.AllAreNamedIfNoneReturnsAfterAPowerCut`.
