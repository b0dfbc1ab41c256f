# A "close" of unknown age still expires while `act` is down

**Found by** the tester of `act`'s fixes.

**Cause.** The node judged an arrival once, and wanted a greatest age. A node that has just started has none, nor has an undated command.

**Fix.** It judges as `act` does: again until it knows, and in doubt once it has caught up.

**Test.** `OwnCommandsStory.ANodeRemembersWhatCameBeforeItsExpiryThoughItKnewNoAgeAtFirst`.
