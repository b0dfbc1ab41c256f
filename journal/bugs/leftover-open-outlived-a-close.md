# An "open" from before a restart outlived the urgent "close" after it

**Found by** the tester of the clients' record. A cut-off console restarted with an "open" that never expired, and was then given an urgent "close". The "close" expired, and the "open" was sent.

**Cause.** Until the console is admitted, an earlier boot's commands are not in the line, and only those in the line counted as older.

**Fix.** Every command of the book counts until it is given up.

**Tests.** `Giving.ItStaysForALeftoverBeforeTheConsoleIsAdmitted` and `GivingModel`.
