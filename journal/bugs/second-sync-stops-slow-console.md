# The seal's sync halved the slowest card that works

Found by the tester of the store's fixes, and caused by [the synced seal](damage-passes-for-older-disk.md). At 3.5 s a sync, a console's writes passed the 4 s that it may stamp ahead, and it stalled the others.

The two syncs cannot run side by side: a seal that may lead its commit would make every ordinary power cut look like damage. So after a commit of 2 s or more, the seal is written and not synced.
On such a card, damage in a power cut can still pass for an older disk, back to the last seal that the kernel has written out.

With that, all of the slow console's commands were accepted in each of three runs of the tester's script. In two of them the other console still stalled once, for 5.4 s.
Four more runs, two of which stalled, were traced: every slow write had one sync, and there was no checkpoint. So the stall is not the seal's. The first slow write, which nothing foresees, is the suspect.

## The exception was too wide

It held at every node, though only a console's write holds others up, and it is the relays' memory that an accepted command rests on. Now only a [hurried](slow-card-stalls-others.md) write may skip the seal's sync, and no relay's is.

To drop the exception altogether was tried too. These are runs of 100 s on twelve real processes, with two consoles and three commands a second. Cells are median waits for `accepted`.

| slow cards, and their sync | before | seal always synced | but for hurried writes |
| --- | --- | --- | --- |
| three voters, 3.5 s | 0.4 s | 0.6 s | the same code as at left |
| all relays, 2.2 s | 3.8 s | 7.7 s | the same code |
| all relays, 3.5 s | 6.1 s | 22 s and more; 257 of 349 delivered by the end | the same code |
| one console, 2.2 s | its own 7.8 s | its own 15 s | its own 10 s |
| one console, 3.5 s | its own 12 s; the other never over 0.8 s | its own over 30 s; **the other stalled six times, for 5 to 7 s** | its own 14 s; the other never over 0.6 s |

**Cost.** The third row. And a console's first two slow writes take twice as long, which it allows for during two minutes: when its card turned to 3.5 s under load, its own commands took 21 s in place of 13, and the other console had a second stall, of 2.3 s.

**Left.** A console's hurried write. To confirm after one round of syncs, and still notice damage, the seal would have to be synced beside the commit. A seal that is one ahead then means either damage or a plain power cut in mid-write, and on such a card nearly every power cut is that.
Only a second copy of the write itself would tell them apart.

**Tests.** `StoreTest.AVerySlowCardGetsOneSyncForAHurriedWrite` and `AlsoOnAVerySlowCard`. Expected to fail: `OpenBugAlsoIfAConsoleHurriesThatWrite`.
