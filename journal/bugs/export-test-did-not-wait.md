# A test of `log export` failed now and then

**Found by** a run of CI on a loaded machine. In a loop it failed 3 times in 27.

**Cause.** The test was wrong, and the product right. After a `go-on`, a node refuses a reading from a bare index at once, so the test did not wait for its entry. The stopped unit then had none, and an empty log's export ends with 4.

**Fix.** It waits for the status to say `delivered`, and passed 30 times in 30.

**Test.** `test_a_stopped_unit_that_started_at_the_present_after_a_go_on_is_exported`.
