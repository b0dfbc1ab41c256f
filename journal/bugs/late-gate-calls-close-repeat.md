# A late gate called a true "close" a repeat

**Found by** the tester of the commands. The other gate read it as `applies`.

**Cause.** The gate could not tell whether an urgent entry was a retry, yet took what that cancelled as sure.

**Fix.** What such an entry cancels or passes is `unknown` too. The gate still does not move, but its sender is told.

**Test.** `Repeat.AnUrgentEntryThatMayBeARepeatCancelsNothingForSure`.
