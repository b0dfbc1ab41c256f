# A cell put a gate in the wrong zone

**Found by** the tester of the operator's tools. "Ridge, North" became two zones, so "open" to North opened that gate.

**Cause.** A comma parted zones, which the manual never said. A full-width semicolon did not, and "zone:" became part of a name.

**Fix.** Each is refused, with its line. So is "Level -1", which was the zone "Level 1", and a row with more cells than its header and most rows, which an unquoted comma may have shifted.

**Tests.** `Roster.AZoneThatCouldBeReadInTwoWaysIsRefused`, `Roster.AZonesMinusSignIsNeverDropped`, `test_a_roster_that_reads_two_ways_is_refused`.
