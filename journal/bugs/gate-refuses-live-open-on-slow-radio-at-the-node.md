# On a slow radio, a live command read as two minutes old

**Found by** the tester of the connectors: at a slow-down of 32, soon after a view began, a gate refused an "open" of 9 s.

**Cause.** A reader assumed the longest lead that a stamp can have, 3.1 s of mesh time after a view, times the slow-down.

**Fix.** On a slowed radio, a command with targets carries its real lead.

**Cost.** Up to 5 bytes on such a command.

**Test.** `AgeGauge.OnASlowedRadioItTakesTheLeadThatTheEntryTells`.
