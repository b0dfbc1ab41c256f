# A unit that started at the present reads a fresh command as `unknown` (open)

**Found by** the developers. The sending console lacks the log's start too.

**Cause.** Neither has the entries that could hold an earlier try, and a retry has the same bytes as a first try.

**Tried.** Dropping the demand for the console's `is_checked` bit did not cure the test, and would pass a retry for new. Letting `act` obey an `unknown` "close" was rejected on paper: it may be a retry that an "open" has since followed, or one whose condition failed. A cure must ask a node that has those entries, which takes a new message on the air.

**Test.** `FirstTry.OpenBugAppliesThoughItsConsole…` is expected to fail.
