# A retry at another console told its own time

**Found by** the tester of the clients' record. It had the first try's index and receipts, but a `time` 20 s later.

**Cause.** The answer took the time of the ticket, even for a repeat.

**Fix.** A repeat's time comes from its entry.

**Tests.** `test_a_retry_at_another_console_tells_the_first_trys_time`.
