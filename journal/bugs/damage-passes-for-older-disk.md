# Damage in a power cut passed for an older disk

A known issue of the developers' own. The seal's copy was never synced, so a power cut could take it back while it damaged the newest commits, and a voter rolled back with no alarm.

The copy is now synced before a write is confirmed. It has two places, a sector apart, so a power cut tears only the place of a commit that nobody was told of. If both are unreadable, the folder counts as damaged.

**It costs a second sync in every write,** so a write takes about twice as long on a card whose syncs are slow.
Two cheaper forms were set aside. A seal that is synced alongside its commit can vouch only for the commit before. One that is synced after the confirmation leaves a window, and saves nothing under load.

One case is left, and no seal can close it: damage that takes the newest commit and its place in the seal, and nothing else, leaves the very bytes that a power cut just before that commit leaves.

Tests: `StoreTest.NoticesThatAPowerCutDamagedTheNewestWrite` and `StoreTest.ATornSealIsNoDamageButARuinedOneIs`.
