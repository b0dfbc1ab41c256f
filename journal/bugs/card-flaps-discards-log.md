# A card with a loose contact still cost a node its whole log

Found by the tester of the order's and the store's fixes, in [the fix for a short outage](short-card-outage-discards-log.md). The card failed and answered by turns of milliseconds.
The store took one failed opening and one good write for damage, and built a database with no entries. A rebuild likewise gave up an entry after two failed reads with one good write between.

A running store now never replaces a file that it cannot open: each write tries it again. A rebuild gives up an entry only after ten more vain passes, each followed by a good write.
SQLite reports some failed reads as corruption, so its codes cannot tell the two apart.

Cost: a file that really goes bad, and will not open after a failed write, is replaced only at a restart. A rebuild of a log with gaps takes ten more syncs, and looks each missing entry up as often.

A start made the same mistake: two failed reads, microseconds apart, set a sound file aside. It now looks ten more times in 3 s, each time after a sync and from an empty cache. So a start on a damaged folder takes 3 s longer.

Reads that failed for all of that time still passed for a bad sector. The sync that vouched for the card had nothing to write, so any card passed it, and a running rebuild never tested a read either.
The store now writes a small file, drops it from the cache and reads it back. A card that fails this is never taken for damaged: a rebuild waits, and after a minute a start goes on as with a write-protected card.
If reads fail in the store's own files while that test passes, it is a bad sector, but only after a minute. A file that opens again before the first write gives its entries to the rebuild.

Cost: a start on a truly bad sector takes a minute, and heeds no signal to stop meanwhile. Reads that fail for longer than that, in those files alone, are a bad sector by any test; the old file is kept.

Tests: `StoreTest.AFileThatWillNotOpenAgainIsNotReplacedByAnEmptyOne`, `ARebuildOutlastsReads…`, `AStartOutlastsReads…`, `AStartWaitsLongerForFailedReads…`, `ACardThatAnswersNoReads…` and `ReadsThatFailOnlyDuringTheStartLoseNoEntry`.
