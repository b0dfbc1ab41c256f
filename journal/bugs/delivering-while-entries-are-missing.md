# A node said "Delivering" while it knew of missing entries

**Found by** the tester who checked the record, at a relay that lacked 300.

**Cause.** A gap of any size was no pause for its first second.

**Fix.** Any gap is the pause `refilling`.

**Test.** `StatusStory.ANodeThatKnowsOfMissingEntriesIsPaused`.
