# A start read a commit that only the page cache held

A known issue of the developers' own. A node whose sync had failed restarted, could not checkpoint either, and read the failed commit from the page cache as saved. A power cut could take it back.

A start now syncs the files and then drops them from the cache, so it reads what the card holds. That costs a cold cache after each start.
It rests on Linux honouring `POSIX_FADV_DONTNEED` for clean pages, which it does unless another process has them mapped.

Test: the sequel `never_recovers` of `EveryFault.NoFailedSyncLosesWhatWasTold`.
