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
the sum of the records' checksums, and then overwrites a copy in a file of its own. The copy is not synced: that would double the
syncs, to catch only damage that coincides with a power cut.

## A wrong guess

The first version rebuilt the file only when a write failed with `SQLITE_CORRUPT`. The damage test then found a single byte after
which refilling reported success and an entry stayed unreadable; a key out of order does that, and SQLite does not notice it while
writing. Now a read that finds nothing makes the next write check the file's structure first, at most once in ten minutes.

## Syncing at the start

An audit on real machines put an unsynced copy in place of two nodes' folders, and cut the power 2 s later. Both had served entries from the copy, and came back without them.
The audit's copy was at fault, but reading the store then showed the same gap in ordinary use: a kill between a commit's write and its sync leaves a commit that SQLite recovers
from the page cache. The node would deliver it, and a power cut before the next commit would take it back unnoticed. The store now syncs both files and the folder before it opens them.
A write at each boot would have synced only the write-ahead log, and only after the first reads.
