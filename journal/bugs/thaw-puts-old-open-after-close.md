# After a freeze, an older "open" still followed an urgent "close"

Found by the tester of the console's fixes: the "close" came on a kept connection just before the thaw, and was read first.

**Cause.** Requests were gathered and sorted only once one of them had itself waited 250 ms. A young one was submitted at once.

**Fix.** The process notes every 100 ms that it runs, and its own stall starts the gathering too.

**Cost.** Ten more wake-ups a second, and 50 ms for a request that comes just after a stall.

**Test.** `test_a_request_that_comes_just_before_the_thaw_passes_no_older_one` in tests/e2e/test_true_answers.py.
