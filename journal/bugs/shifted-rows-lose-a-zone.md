# Rows that were all shifted lost a zone

**Found by** the tester of the operator's tools. Two gates were added to "north,east" with no quotes, and a "close" to east was confirmed without them.

**Cause.** An earlier fix took the excess cells of most rows for trailing separators.

**Fix.** A row that is longer than the header is doubted if a word follows its zone. So is one with text under a padded header, which the fix's tester found.

**Test.** `Roster.ShiftedRowsAreDoubtedThoughAllAreShifted`.
