# After a damaged database, a gate missed its own zone's "close"

The tester of zones and keys zeroed a sector of a gate's database while it was off. The mended node read `targets: []` for all that its zone had been told.

**Cause.** The fix for [a rezoned gate](rezoned-gate-obeys-old-command.md) took a damaged folder with no `zones` record as having joined every zone at this boot.

**Fix.** It is treated as a wiped one, which has always been in its bundle's zones.

**Cost.** A unit that did move, and then lost the record, [took its new zone's earlier commands](moved-gate-guesses-when-it-joined.md), which is now mended too.

**Test.** `ZoneHistory.AFolderThatLostItsRecordMissesNoCommandOfItsZone`, which replaces a test that demanded the bug.
