# The retry of a logged urgent command cancelled a newer one

**Found by** the tester of the urgent commands' second fixes, at a console that had restarted while cut off.

**Cause.** A retry that the log answers had begun to claim its targets. Such a console has only a least age for the entry, and took that for its age.

**Fix.** The retry claims nothing unless its entry has a greatest age, and an "open" or "stop" never does. If an undated entry comes after the retry, the order is in doubt.

**Test.** `test_a_logged_retry_spares_a_newer_command…`, `Precedence.ButNotAtAConsoleThatCannotDateThatEntry` and the one after it.
