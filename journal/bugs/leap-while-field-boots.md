# A leap of mesh time while the field boots misleads a new or rezoned gate (open)

**Found by** the tester of the core's fixes, on real processes. A unit that kept its time through one power cut, out of range, returns during a second cut of 1 s.

- A swapped gate read `before_installation` false for an "open" given 20 s before its installation, and opened (T4; 5 of 6 runs).
- A gate that had started in its new zone, out of reach, missed that zone's "close": no targets, verdict `applies` (4 of 4).

Both hold if the unit returns while the field runs.

**Suspected cause,** read and not traced. `Installation::follow_time` and `ZoneHistory::date` take the start of the unbroken run of time for the place where a leap landed. After such a boot that start may lie before the leap, and no node tells a `last_leap`.

**No cure was tried.** A node could tell its own leap from `time_at_boot`, even without trust.

**Tests,** expected to fail: `AgeStory.OpenBugACommandIsOlderThanAUnitInstalledMeanwhileIfTimeLeapsAsTheFieldBoots` and `ZoneLeapStory.OpenBugNorIfTheLeapComesWhileTheFieldBoots`.
