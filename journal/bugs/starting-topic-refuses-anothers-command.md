# A topic that has just started refuses another's command

**Found by** the tester of `act`'s fixes.

**Cause.** It waited for other topics only over commands that it had found at its start.

**Fix.** It refuses none as "not understood" in its first 5 s.

**Test.** `TwoTopics.OneThatHasJustStarted…`.
