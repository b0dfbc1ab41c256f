# On a slowed radio, a time of day was late by its stamp's lead

**Found by** the tester of the record. At a slow-down of 5, a command that was sent just after its console's admission was dated 9 s after it had been accepted, and not marked as estimated.

**Cause.** The logbook dated the stamp, which lay ahead of mesh time.

**Fix.** It subtracts the lead that the entry carries. A command's own report takes the lead from its entry, so the two agree.

**Cost.** After a console's restart, each report of an earlier command reads one entry.

**Test.** `KeptLogbook.AStampsLeadDoesNotMakeItsTimeOfDayLater`.
