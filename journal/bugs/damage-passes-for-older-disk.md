# Damage in a power cut passed for an older disk

A known issue of the developers' own. The seal's copy was never synced, so a power cut could take it back while it damaged the newest commits, and a voter rolled back with no alarm.

The copy is now synced before a write is confirmed. It has two places, a sector apart, so a power cut tears only the place of a commit that nobody was told of. If both are unreadable, the folder counts as damaged.

**It costs a second sync in every write,** so a write takes about twice as long on a card whose syncs are slow.
Two cheaper forms were set aside. A seal that is synced alongside its commit can vouch only for the commit before. One that is synced after the confirmation leaves a window, and saves nothing under load.

Damage that took the newest commit and its place in the seal still passed, and was thought to leave the same bytes as a power cut. It does not: a seal follows its commit, so a torn place goes with a database that is *ahead* of the other place.
An unreadable place beside a database that is not ahead is now damage. The store used to test the card by saving the same seal again, which could tear in just that way, so it now writes a file of its own for that.
The cost: a node whose older place has rotted rejoins as a wiped one, though it lost nothing.

The tester of the edges found that a seal which was cut short or gone, with the journal lost, still passed: a short file was taken for an older release's, or for a new folder's. Now the database says whether a seal is due.
Before its first write in format 3, the store fills both places, makes an empty commit, and moves that into the database. A kill at any step leaves a folder that needs no seal, or has one. That costs about six more syncs, once in a folder's life, and a folder whose seal alone is deleted now rejoins as a wiped one.

What is left leaves no trace: a card that cleanly forgets both, and [a console's write of over 2 s](second-sync-stops-slow-console.md), whose seal is not synced.

Tests: `SealTest.*`, `StoreTest.NoticesThatAPowerCutDamagedTheNewestWrite`, `StoreTest.NoticesDamageToBothTheNewestWriteAndItsSeal` and `StoreTest.ATornSealIsNoDamageButARuinedOneIs`.
