# A bad sector in the empty tail stopped a gate on a card that was over half full

**Found by** the tester of the operator's tools. No record or entry was harmed, but the node copied its whole log before it saved anything, and had no room for that.

**Cause.** Each journal begins by renewing the tail, which failed, also when the fold tried to write around the damage.

**Fix.** A long log renames a malformed tail, and begins another. An append that meets damage becomes such a fold. Going on with folds alone would have worn the card several times as fast.

**Left.** Damage to SQLite's list of free pages, or a second fault in `strays`, still brings a rebuild.

**Test.** `LongRun.ALongLogLeavesADamagedTailBehindWithNoRebuild` blanks each of its sectors.
