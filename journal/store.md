# The store: SQLite, and seals

## The problem

Every node syncs several times a second, and up to 1,000 of them share one machine's disk. A field unit writes to flash for 72
hours. A damaged file must give a message and a refill, never a crash loop or a silent reset.

## SQLite or LMDB

`bench/store_engines.cpp` (commit 9990459, removed since) ran both, with one 230-byte entry and one 150-byte record to a commit, on
ext4 on a virtual disk, in a 32-core machine that other builds were using.

| 600 processes, 10 commits a second each | p50 | p99 | CPU a commit | bytes a commit |
| --- | --- | --- | --- | --- |
| SQLite, write-ahead log, 4 KiB pages | 0.5 ms | 3.2 ms | 297 µs | 13,784 |
| LMDB | 0.9 ms | 2.3 ms | 240 µs | 23,760 |

Both kept up. With one process the CPU figures changed places from run to run (149 against 204 µs, then 373 against 289), so they
decide nothing. Two other things did:

- **Bytes.** LMDB copies each page up to the root. SQLite with 1 KiB pages wrote 7,048 bytes a commit, against LMDB's 24,682.
- **Damage.** LMDB trusts its mapped pages. Of 600 files damaged in one place, half of them in a page's header, 9 killed the reader
  with SIGBUS, SIGSEGV or an abort. A node would die at each start. SQLite took 8,000 such trials with no crash.

A flat file of our own would write least, and was not built: it needs an index, compaction of records and its own recovery.

## Checksums were not enough

A checksum shows a wrong value, but not a missing row. And SQLite takes a damaged frame in its write-ahead log for the log's end,
and silently drops every commit after it. For a voter that is a rollback. So each commit saves a seal, with a count of commits and
the sum of the records' checksums, and then overwrites a copy in a file of its own. At first the copy was not synced, since that doubles the
syncs, to catch only damage that coincides with a power cut. [Now it is](bugs/damage-passes-for-older-disk.md).

## A wrong guess

The first version rebuilt the file only when a write failed with `SQLITE_CORRUPT`. The damage test then found a single byte after
which refilling reported success and an entry stayed unreadable; a key out of order does that, and SQLite does not notice it while
writing. Now a read that finds nothing makes the next write check the file's structure first, at most once in ten minutes. A long log [is no longer checked](long-logs.md).

## Syncing at the start

An audit on real machines put an unsynced copy in place of two nodes' folders, and cut the power 2 s later. Both had served entries from the copy, and came back without them.
The audit's copy was at fault, but reading the store then showed the same gap in ordinary use: a kill between a commit's write and its sync leaves a commit that SQLite recovers
from the page cache. The node would deliver it, and a power cut before the next commit would take it back unnoticed. The store now syncs both files and the folder before it opens them.
A write at each boot would have synced only the write-ahead log, and only after the first reads.

## What a sync does not promise

Four ways to lose a confirmed write were found in release 1.0.0, by faults outside the store's own tests. Each now has a test on a mocked disk
(`tests/store/faulty_disk.cpp`), which fails when its rule is taken out. None was tried on a real card.

**A failed sync.** Linux marks the pages of a failed sync clean. The process that saw the failure writes them again, but after a restart SQLite read
that commit from the page cache and appended to it, and the sync at the start had nothing to write. A power cut then ended the log at the hole: a voter came
back with 3 of 21 entries. Writing the log over itself would dirty the pages, but puts confirmed commits under a write that can tear. So the store
checkpoints at the start, with `TRUNCATE`, whose first result column must be 0 by SQLite's manual. It then syncs the emptied log, or the log's old start could
come back over newer pages. If the checkpoint fails, the node still reads, and tries again before each write. That left [a gap at the start](bugs/unsaved-commit-read-as-saved.md),
and the process that saw the failure [did not write everything again](bugs/failed-sync-hole.md) either.

The first test for this passed without the checkpoint. It compared a whole sector where the failed commit had written less, so it never made the hole.

**A torn sector.** By default SQLite assumes "powersafe overwrite", and lets a synced commit share a sector with the next. Its manual says that `psow=0`
pads each commit to the next 4,096 bytes, and journals every page of a sector of which one changes; the second protects a checkpoint's neighbouring pages.
Bytes for a commit of one 230-byte entry and one 150-byte record, over 2,000 commits on ext4, checkpoints included:

| pages | powersafe overwrite | given to the kernel | written to the device |
| --- | --- | --- | --- |
| 1 KiB | assumed (1.0.0) | 2,933 | 7,073 |
| 1 KiB | not assumed | 10,592 | 10,678 |
| 2 KiB | not assumed | 11,226 | 11,292 |
| 4 KiB | not assumed | 13,268 | 13,342 |

The guess was that a page should now be a sector (commit a47925a, "Confirm no write that the card may not keep"). But the log is padded with whole pages, so
small ones still win, and they went back (d2e3db6, "Go back to pages of 1 KiB"). Safety costs half as much again. On 100 node processes at 10 commands a second
(`bench/node_cost.py`, `nodes-100`, seed 5), a synced write went from 8.2 to 12.8 kB, and the mean node from 4.5 to 5.7 kB a command; the busiest from 13 to 26.
The two builds also differed in the protocol, and made 0.55 and 0.45 syncs a command. Flash that tears more than 4 KiB at once is still left to the seals.

**A retried rebuild.** If a sync failed after the old file was moved aside, the retry made a new draft from nothing, over the good one. Remembering the step in
memory would mend the retry but not a restart. So a whole draft is renamed to `replacement.db`, and both go on from that name. The test fails each sync in turn.

**Deleted files.** Writes to an unlinked file succeed. The store now compares the inodes at its paths with those that it opened, after each commit and before
it confirms. It could have rebuilt the folder from its open files and lost nothing, but whoever deletes or restores a folder means it, and would be overwritten.

## A card that cannot be used

SQLite opens a write-protected file for reading without saying so, and its later refusal was taken for damage. The store now asks at once. Reading such a folder
needs another locking mode, for a node that could save nothing anyway. So it forwards with no records, and refuses every write for that boot: if the card
came back meanwhile, a node that believes itself wiped would overwrite a sound folder. A sector that cannot be read is damage, which a rebuild moves away from.

## What the store does at each failure

| event | what the store does |
| --- | --- |
| a start | It syncs its files, drops them from the page cache, and moves the write-ahead log into the database. So it reads only what the card holds. |
| a write, sync or checkpoint fails | The write fails, and the store starts over in the same way, on new connections. SQLite makes no checkpoints of its own, since it would drop their errors. |
| a read fails | It reads once more. A second failure is damage, but nothing is mended unless the card takes a new file, `probe`, and gives it back. A rebuild gives up an entry only after ten more vain tries, with a good probe after each. A running node whose database will not open again keeps trying, and only a restart replaces that file. A start that finds damage looks ten more times in 3 s, or for a minute if reads fail. A node whose card is still out then must be restarted. |
| records are damaged at a start, the database is behind its seal, or a place of the seal is unreadable or gone and the database is not ahead of the other | The node raises an alarm, and rejoins as a wiped one. |
| damage shows while it runs | Among the entries of a long log, it writes around it. Otherwise it builds a new database. The records come from memory, where all but the retry keys stay from the start on, and entries that are lost are refilled. |
| there is no room for a write-ahead log, or the card is write-protected | It reads the files as they are. Each write tries again, but write protection needs a restart. |

On a card that syncs in under 2 s, damage never passes for an older folder.
