# A dated retry follows the urgent command at a third console

**Found by** the tester of the fixes to urgent commands. The urgent command was long, or the retry was a "sound".

**Cause,** as read. A long first try tells no date, and the log knows no kinds.

**Fix.** Every urgent entry with a dated key tells its date, and whether it moves gates or sirens. A retry gives way to a later one that moves the same. See [the design](../order-in-doubt.md).

**Test.** `KeyDate.ALongUrgentFirstTry…` and `KeyDate.AThirdConsoleHoldsBack…`.
