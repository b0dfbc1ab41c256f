# A card with a loose contact still cost a node its whole log

Found by the tester of the order's and the store's fixes, in [the fix for a short outage](short-card-outage-discards-log.md). The card failed and answered by turns of milliseconds.
The store took one failed opening and one good write for damage, and built a database with no entries. A rebuild likewise gave up an entry after two failed reads with one good write between.

A running store now never replaces a file that it cannot open: each write tries it again. A rebuild gives up an entry only after ten more vain passes, each followed by a good write.
SQLite reports some failed reads as corruption, so its codes cannot tell the two apart.

Cost: a file that really goes bad, and will not open after a failed write, is replaced only at a restart. A rebuild of a log with gaps takes ten more syncs, and looks each missing entry up as often.

A start made the same mistake: two failed reads, microseconds apart, set a sound file aside. It now looks ten more times in 3 s, each time after a sync and from an empty cache. So a start on a damaged folder takes 3 s longer.

Still open: reads that fail for all of that time, on a card whose syncs work, pass for a bad sector. The node reports damage and refills, and the old file is kept.
No rule can tell the two apart, since they give the same answers until the outage ends. A node that waited for ever would never mend a real bad sector.

Tests: `StoreTest.AFileThatWillNotOpenAgainIsNotReplacedByAnEmptyOne`, `StoreTest.ARebuildOutlastsReadsThatFailBetweenGoodSyncs`, `StoreTest.AStartOutlastsReadsThatFailBetweenGoodSyncs` and, expected to fail, `StoreTest.OpenBugReadsThatFailOnlyDuringTheStartLoseNothing`.
