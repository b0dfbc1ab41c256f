# A wiped console gives up a keyed command whose `if_quiet_hash` is true

Found by the checker of the record (C5, seed 53018). Open, and a regression since 7038395, probably from 3f54ec44.

A wiped console took an urgent command with a retry key, a true `if_quiet_hash` and no `first_try`. Its log came over 5 s later. It answered 409 `in_doubt`, and then `unsent` for that key for good, though the entry was in its log: 5 runs of 5.
Without the hash, without the wipe or in reach, the command was accepted. With `first_try`, and on 7038395, the answer was 503 and the repeat was accepted.

**Suspected cause.** The overdue hold ends when `may_be_retry` turns false, which it does once the log is judged. But `hash_at_` answers only up to `delivered()`, and `CommandQueue::on_timer` gives the command up in between. This was read, and not traced on real processes.

No cure was tried.

**Test.** `Retry.OpenBugATrueHashHoldsThoughAWipedConsolesLogComesLate`, which sets that order of events by hand.
