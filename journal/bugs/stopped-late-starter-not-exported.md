# A stopped late starter could not be exported

**Found by** the tester of the operator's tools. After a `go-on` the code was 1.

**Cause.** The log's own first index was checked as if a reader had given it.

**Fix.** Only a given index is checked.

**Test.** `test_a_stopped_unit_that_started_at_the_present_after_a_go_on_is_exported`.
