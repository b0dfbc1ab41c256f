# A swapped gate opened on a command from before its installation

**Found by** the tester of the record. A console that had kept its time through a power cut was given "open" out of range. The gate was then swapped, and the console returned.

**Cause.** The folder was dated in the time that lagged. The command's stamp less its wait was in the time that the field leapt to, and so lay after that date.

**Fix.** A folder notes how old it was, at least, at each leap or new run of time. A command that had waited longer than that before the leap is `before_installation`.

**Cost.** One small write for each. Time that the unit was off before one does not count towards its age, and it keeps only the last eight.

**Test.** `AgeStory.ACommandThatWaitedThroughALeapIsOlderThanAUnitInstalledMeanwhile`.
