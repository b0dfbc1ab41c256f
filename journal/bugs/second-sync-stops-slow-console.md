# The seal's sync halved the slowest card that works

Found by the tester of the store's fixes, and caused by [the synced seal](damage-passes-for-older-disk.md). At 3.5 s a sync, a console's writes passed the 4 s that it may stamp ahead, and it stalled the others.

The two syncs cannot run side by side: a seal that may lead its commit would make every ordinary power cut look like damage. So after a commit of 2 s or more, the seal is written and not synced.
On such a card, damage in a power cut can still pass for an older disk, back to the last seal that the kernel has written out.

Test: `StoreTest.AVerySlowCardGetsOneSyncAWrite`.
