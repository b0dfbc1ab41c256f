# A command to division-40 overrode a conditional "close" in division-33

**Found by** the tester of the limits. The gate stayed open, though nothing had reached it.

**Cause.** A condition names its targets' zones by 16 bits of a hash, and those two share them. So does some pair in half of all rosters with 300 zones.

**Fix.** A relay has no roster, so only the console can see a clash. It adds the other zones to the list, under a seed that tells them from each watched one (`core/entry/quiet_zones.h`). So no true match is ever dropped. Refusing such a roster would have refused plain names, and whole names in each entry would have cost a frame.

**Cost.** Six bytes, only where there is a clash. Such a condition is judged by reading the entries since its index. Older entries keep their verdicts.

**Other short hashes.** Searches, subjects and the keys of rivals compare the whole name after the code. A topic's code is not checked in an inbox's cursor, in a request for a skipped command, or in `own-commands`: two of one unit's topics share one with a chance of 1 in 65,536 for each pair, and the usual topics do not.

**Test.** `ZoneStory.AConditionTellsItsZoneFromAnotherWithTheSameCode`.
