# A wiped console gives up a keyed command whose `if_quiet_hash` is true

Found by the checker of the record (C5, seed 53018). A regression since 7038395, probably from 3f54ec44.

A wiped console took an urgent command with a retry key, a true `if_quiet_hash` and no `first_try`. Its log came over 5 s later. It answered 409 `in_doubt`, and then `unsent` for that key for good, though the entry was in its log: 5 runs of 5.
Without the hash, without the wipe or in reach, the command was accepted. With `first_try`, and on 7038395, the answer was 503 and the repeat was accepted.

**Cause.** A condition's 5 s ran from the submission, though nothing judges a command while it may be a retry. So they were over when the search ended, and the command was given up at once. A node tells a hash only once it has delivered the entry, a write later.
A console that had never sent anything ended its search with its admission, before its log had come at all.

**Fix.** The 5 s count from the end of the search. On real processes the command was `unsent` in 2 runs of 2 before, and `accepted` in 2 of 2 after.

**Cost.** Such a command whose entry never comes holds up later ones to its targets for 5 s more.

**Not changed.** With a wrong hash such a command ends `unsent`, and not `other_history`. It was saved, since it might have been a retry, so its ticket answers for its key, and `unsent` is true.

**Tests.** `Retry.ATrueHashHoldsThoughAWipedConsolesLogComesLate`, `Retry.AConditionHasItsWholePatienceOnceItIsKnownToBeNoRetry`.
