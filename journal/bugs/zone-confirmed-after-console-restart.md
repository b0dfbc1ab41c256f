# A restart made a console forget that its roster was old

The tester of the operator's tools restarted a console that had the alarm, and at once closed a zone. It was `confirmed`, though a new member had failed.

**Cause.** The highest revision was only a notice in memory, and was looked at only when a command was taken.

**Fix.** Every node saves it. A console that hears of it later marks its open commands to zones too. It costs one small write for each change of the roster.

**Test.** `ZoneStory.AnOutdatedConsoleStaysSoAcrossARestartAndGuessesAtNothing`.
