# A rezoned unit missed a "close" to its new zone, when mesh time leapt

**Found by** the tester of the core. The gate started out of reach, its zone was closed, and a console that had kept its time through a power cut returned before the gate was heard.

**Cause.** The unit dated its start as the present less its uptime, which is too late by the leap.

**Fix.** After a break that its disk did not know of, it no longer rules out any entry past its log's end. Those before its estimate name it, with the verdict `unknown`.

**Cost.** After such a leap, what was sent while the unit was off reads `unknown` too.

**Still open.** A new folder dates its installation in the same way, so a command from between its start and the leap reads `before_installation`, which means "or may be".
That date must never be too early, so it needs the least that the leap can have been. Hellos tell only its stamp, and the log only the most. Carrying its size has not been tried.

**Tests.** `ZoneLeapStory.AUnitMissesNothingOfItsNewZone`. `ZoneLeapStory.OpenBugANewUnitKnowsThatACommandCameAfterItsInstallation` is expected to fail.
