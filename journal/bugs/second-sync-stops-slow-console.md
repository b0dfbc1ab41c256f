# The seal's sync halved the slowest card that works

Found by the tester of the store's fixes, and caused by [the synced seal](damage-passes-for-older-disk.md). At 3.5 s a sync, a console's writes passed the 4 s that it may stamp ahead, and it stalled the others.

The two syncs cannot run side by side: a seal that may lead its commit would make every ordinary power cut look like damage. So after a commit of 2 s or more, the seal is written and not synced.
On such a card, damage in a power cut can still pass for an older disk, back to the last seal that the kernel has written out.

With that, all of the slow console's commands were accepted in each of three runs of the tester's script. In two of them the other console still stalled once, for 5.4 s.
Four more runs, two of which stalled, were traced: every slow write had one sync, and there was no checkpoint. So the stall is not the seal's. The first slow write, which nothing foresees, is the suspect.

Test: `StoreTest.AVerySlowCardGetsOneSyncAWrite`.
