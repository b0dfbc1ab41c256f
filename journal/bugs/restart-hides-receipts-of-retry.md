# A restart hid a retry's receipts from the timeline

**Found by** the tester of the operator's tools. The second console had said "failed", and the timeline said "sent".

**Cause.** The logbook read saved receipts only for its own entries.

**Fix.** It also saves the index and stamp of each entry of which it took a retry. The index alone could name another entry after a `go-on`.

**Test.** `test_the_timeline_has_a_failure_that_only_the_console_of_the_retry_was_told`.
