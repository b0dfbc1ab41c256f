# A cell put a gate in the wrong zone

**Found by** the tester of the operator's tools. "Ridge, North" became two zones, so "open" to North opened that gate.

**Cause.** A comma parted zones, which the manual never said. A full-width semicolon did not, and "zone:" became part of a name.

**Fix.** Each is refused, with its line. "Level -1" and "Level 1" are still one zone, and a row whose unquoted comma shifts it into an empty last cell still passes.

**Test.** `Roster.AZoneThatCouldBeReadInTwoWaysIsRefused`.
