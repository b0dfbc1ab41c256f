# The retry of a delivered command was refused once its zone was renamed

**Found by** the tester of the clients: it got 400, which says that nothing was submitted.

**Cause.** The roster was asked before the key was looked up.

**Fix.** What the roster objects to is kept until the key is settled. A hash of the names that were typed is saved, so a renamed unit does not matter either.

**Test.** `Retry.AKeyIsSettledBeforeTheRosterOrTheConditionIsJudged`.
