# A condition missed a command to its target's new zone

The tester of the clients sent "open, if quiet" from a console with an old roster. It applied, though the gate's new zone had been closed in between.

**Cause.** The sender lists its targets' zones in the condition, and a zone that was new did not raise the roster's revision.

**Fix.** Any change of a zone raises it, and an outdated console refuses conditions on targets. The same mistake hid in the other direction: a condition
now also covers a zone that the target has left since its index.

A console may not have heard of the move at all. So a unit that finds a zone which it has joined missing from a condition reads that command as `unknown`.

**Cost.** Until it has its bundle, that console can put conditions only on subjects.

**Tests.** `ZoneStory.AnOutdatedConsoleStaysSoAcrossARestartAndGuessesAtNothing`, `ZoneStory.AConditionCoversAZoneThatItsTargetHasLeftSince`, `ZoneStory.AUnitDoesNotTakeAConditionThatMissedItsNewZone`.
