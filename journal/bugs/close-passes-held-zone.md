# A routine "close" passed a held "open" to a zone

**Found by** the tester of the commands. Its gate had joined the zone meanwhile.

**Cause.** Only the known members were held.

**Fix.** No routine command with targets passes a held one if either is to a zone.

**Test.** `Precedence.NoRoutineCommandPassesAHeldOne*`.
