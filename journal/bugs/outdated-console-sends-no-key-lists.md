# An outdated console sent no lists of the keys that it had cancelled

**Found by** the tester of the commands' fixes. 2,000 keyed commands waited, and an urgent one to a zone cancelled them. On a new card, 50 of 50 new keys then ended `unsent`, as they would for 72 hours.

**Cause.** Such a console cancels the commands as their turn comes, which can be within the urgent command's own message. The lists were made after that, from those that still waited.

**Fix.** The lists are made together with the entry's filter.

**Test.** `RetryAfterBacklog.AnOutdatedConsoleListsTheKeysThatItCancelsAsItStamps`. Its first form passed without the fix, since the rig stamped one command a message.
