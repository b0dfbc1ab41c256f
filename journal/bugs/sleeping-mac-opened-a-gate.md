# The Python client on a Mac dated an old "open" as new

**Found by** the tester of the outside world. The lid was shut between the first try and the retry.

**Cause.** `time.monotonic_ns()` stands while a Mac sleeps.

**Fix.** It uses `CLOCK_MONOTONIC_RAW` there. Where no clock is known to count sleep, a retry has no start. No real Mac was tried.

**Tests.** `test_a_retry_after_a_sleep…`.
