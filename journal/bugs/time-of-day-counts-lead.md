# On a slowed radio, a time of day is late by its stamp's lead

Found by the tester of the record. At a slow-down of 5, a command that was sent just after its console's admission was dated 9 s after it had been accepted, and not marked as estimated.

Open, and no cure has been tried. The logbook dates the stamp. It could subtract the entry's lead, but a command's own report has no lead, and the two would then disagree.

Test, expected to fail: `KeptLogbook.OpenBugAStampsLeadDoesNotMakeItsTimeOfDayLater`.
