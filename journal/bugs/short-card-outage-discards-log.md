# A card that was out for a moment cost a node its whole log

Found by the tester of the store's fixes, and caused by [one of them](failed-sync-hole.md). For 3 s syncs and reads failed. The store closed its connections, could not open them again, took that for damage, and later built a database with no entries.
The test of every fault had failed one kind of call at a time, never reads and syncs together.

A failed read now shows damage only on a card that takes a write, for which the store saves its seal again. It keeps its connections until that works, tries the old file again before a rebuild, and reads once more what a rebuild has missed.
A node that finds damage at a start in which syncs fail writes nothing until it is restarted.

Tests: `StoreTest.ACardThatIsOutForAWhileLosesNothing` and `LogRefill.EntriesThatFailedToReadAreTakenBackOnceAWriteWorks`.
