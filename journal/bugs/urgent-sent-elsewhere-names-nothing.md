# An urgent command that another console sent named nothing

**Found by** the fault search. Even once its first console was back, a retry of the cancelled command applied.

**Cause.** Only the urgent entry could carry marks.

**Fix.** The console logs the countermand alone.

**Test.** `CountermandStory.TheConsoleStopsThatRetryOnceItIsBack`.
