# A failed sync inside a checkpoint lost old writes

Found by the tester of the disks: with a client reading the log, failed syncs of `node.db` lost up to 7,000 confirmed commands.

SQLite drops the errors of its automatic checkpoints. One that a reader holds up copies pages with no sync and counts them as done, so nothing wrote them again after a later sync failed.
The store now makes each checkpoint itself, at the same length of journal, and a failure fails the write and [restarts the store](failed-sync-hole.md).
A card whose checkpoints keep failing therefore says `disk_failing`, where its journal once grew in silence.

Test: `EveryFault.NoFailedSyncLosesWhatWasTold`, whose run fills the journal.
