# `nodes` showed a unit as just heard, with an old state

**Found by** the tester of the clients, after the unit had missed one census.

**Cause.** A call reaches back only for the units that answered the last one, so the unit said "no change" since a census that it had missed. `nodes` did not show the state's age.

**Fix.** A unit that missed that census reports in full. If it took part and its answer was lost, a reader who waits gets a second census, which doubles that wait. `nodes` gives the age of a state that is older than the answer. Reaching back for all silent units was ruled out: one dead unit would make every census repeat every change since its death.

**Test.** `Census.AUnitThatMissedItsCallersLastCensusReportsInFull`, `Census.WhoeverWaitsGetsTheStateOfAUnitWhoseLastAnswerWasLost`.
