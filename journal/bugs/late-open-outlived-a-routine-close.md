# An urgent "open" was obeyed past its expiry, and the routine "close" after it was dropped

**Found by** the tester of the gates' fixes. A truck was cut off for 40 s with "close", an urgent "open" and "close". The gate opened. The rule that lets an urgent command be obeyed late had brought it.

**Cause.** Only an urgent command stayed for an older one.

**Fix.** A command that may be obeyed past its expiry is crossed by each later one for its targets, even a routine one. One that has expired before a stalled request makes an older one late stays expired, and its sender has been told.

**Tests.** `Giving.ARoutineCommandStaysBehindAnUrgentOne…` and `GivingModel`.
