# A rezoned unit missed a "close" to its new zone, when mesh time leapt

**Found by** the tester of the core. The gate started out of reach, its zone was closed, and a console that had kept its time through a power cut returned before the gate was heard.

**Cause.** The unit dated its start as the present less its uptime, which is too late by the leap.

**Fix.** After a break that its disk did not know of, it no longer rules out any entry past its log's end. Those before its estimate name it, with the verdict `unknown`.

**Cost.** After such a leap, what was sent while the unit was off reads `unknown` too.

**Second fix.** Hellos tell no break after a power cut, as the tester of the record showed. So it does the same if its run of time began after its start, which costs the same after any power cut.

**Still open.** A new folder dates its installation in the same way, so a command from between its start and the leap reads `before_installation`, which means "or may be".
That date must never be too early, so it needs the least that the leap can have been. Hellos tell the break and the landing, which give it only to within two minutes, and overstate it once a member has returned late. Carrying its size has not been tried.

**Tests.** `ZoneLeapStory.AUnitMissesNothingOfItsNewZone` and the one after it. `ZoneLeapStory.OpenBugANewUnitKnowsThatACommandCameAfterItsInstallation` is expected to fail.
