# A card with a loose contact still cost a node its whole log

Found by the tester of the order's and the store's fixes, in [the fix for a short outage](short-card-outage-discards-log.md). The card failed and answered by turns of milliseconds.
The store took one failed opening and one good write for damage, and built a database with no entries. A rebuild likewise gave up an entry after two failed reads with one good write between.

A running store now never replaces a file that it cannot open: each write tries it again. A rebuild gives up an entry only after ten more vain passes, each followed by a good write.
SQLite reports some failed reads as corruption, so its codes cannot tell the two apart.

Cost: a file that really goes bad, and will not open after a failed write, is replaced only at a restart. A rebuild of a log with gaps takes ten more syncs, and looks each missing entry up as often.

Still open: reads that fail during a start, on a card whose syncs work just then, pass for a bad sector. The node reports damage and refills, and the old file is kept.

Tests: `StoreTest.AFileThatWillNotOpenAgainIsNotReplacedByAnEmptyOne`, `StoreTest.ARebuildOutlastsReadsThatFailBetweenGoodSyncs` and, expected to fail, `StoreTest.OpenBugReadsThatFailOnlyDuringTheStartLoseNothing`.
