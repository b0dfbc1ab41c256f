# Writing less: a tail before the tables

## The problem

A console that sends ten commands a second gave its card 2,000 GB a month, and a relay 260. One append and one sync for each batch would be a ninth and a seventh of that.

## Where the bytes went

`strace` on three of 30 real nodes, at ten commands a second, counted the sectors of 4 KiB that each sync had to write. Figures are kB a command.

| | batches | journal | seal | checkpoints | logbook |
| --- | --- | --- | --- | --- | --- |
| console, before | 1.95 | 56.4 | 8.0 | 4.8 | 0.4 |
| console, with the tail | 2.03 | 8.6, and 5.0 in folds | 8.3 | 2.9 | 0.4 |
| voter, before | 0.62 | 14.7 | 2.5 | 0.7 | |
| voter, with the tail | 0.67 | 2.9, and 0.7 in folds | 2.7 | 0.4 | |
| relay, before | 0.26 | 4.7 | 1.1 | 0.3 | |
| relay, with the tail | 0.32 | 1.3, and 0.4 in folds | 1.3 | 0.3 | |

So the count of batches was not the trouble. Each took five to seven sectors of the journal, for well under 1 kB of news. With `psow=0`, SQLite journals all four pages of each sector that
a commit touches, and a batch touches the sectors of several records, of the newest entries, and of the file's header.

## The floor is two sectors

A commit that was confirmed and is then damaged looks just like one that a power cut tore. Only a second sector, synced after the first, tells them apart: [the seal](store.md#checksums-were-not-enough).
So a batch costs at least 8.2 kB, and twice the floor that was first quoted. Two copies under one sync cost the same, and a power cut can tear both.

## Options

| option | kB a batch, with the seal | verdict |
| --- | --- | --- |
| as it was | 22 to 33, measured | |
| one row for recent batches, in plain SQLite | 12.3 or more, by arithmetic | Four frames of 1,048 bytes are just over a sector, and so is one frame of a 4 KiB page. |
| a journal file of our own | 8.2 | Not built. It needs its own recovery, and the tests of torn and lost writes name SQLite's journal. |
| one row, through a connection that journals single pages | 8.3, measured | Chosen. Those tests pass unchanged. |
| fewer batches, by waiting | | Not tried. Every wait is on a command's path. |

The row is the *tail*. SQLite uses a file's sector size for two things. It pads each commit to a whole sector of the journal, which we need, and it journals a page's neighbours, which we do
not need each time. A second connection has a VFS that gives the database, and only that, sectors of 512 bytes. A checkpoint can still tear a sector of the tail whose other pages were not in the journal. So
the first commit of each journal rewrites the whole tail through the ordinary connection.

## What failed

- **Switching `psow` off after opening,** with `SQLITE_FCNTL_POWERSAFE_OVERWRITE`, should have had the same effect with no VFS. In 3.40.1 the journal was then not padded, and the old test of a torn sector lost a confirmed write.
- **Rewriting the tail just before a checkpoint** was dropped on paper. At a start it would append to a recovered journal, perhaps in the sector of the last confirmed commit.
- **The first test of a torn checkpoint passed without its rule.** Its batches filled the tail, so every page was in the journal anyway. It now writes small ones.
- **A second connection syncs the folder once,** since it opens the journal with `CREATE`. Three tests that count syncs showed it, and the VFS drops that flag.
- **Every older folder was rebuilt at its second write,** which an upgrade of a real mesh showed. The second connection had read the schema before the tail's table was made, and `sqlite3_blob_open` does not
  read it again. The rebuild lost nothing, so the tests of kept folders passed. They now look for it.
- **The first benchmark flattered the result.** After 700 commands it met every limit but the console's. A console forgets no command before its 4,096th, and so erased nothing. It now warms up with 4,500.

## Results

`bench/card.py --only writes`, on ext4 loop devices, in kB a command. Each column is one run on a busy machine, with the batches a command in brackets. Those vary with the voters' places.

| | at most | before, short warm-up | tail, short warm-up | tail | tail, and a command's payload first in its record |
| --- | --- | --- | --- | --- | --- |
| relay, 10 a second | 4 | 10.2 (0.34) | 4.0 (0.32) | 4.6 (0.38) | 4.5 (0.39) |
| voter | 10 | 26.5 (0.80) | 7.8 (0.73) | 8.7 (0.79) | 11.3 (1.07) |
| console that sends all | 25 | 78.5 (2.06) | 27.3 (2.03) | 29.8 (1.95) | 28.3 (1.97) |
| relay, 1 a second | 12 | 27.3 (0.90) | 10.0 (0.89) | 11.4 (0.92) | 10.8 (0.87) |

A frame leaves out the start that a record shares with its last value. Putting a command's fixed fields first thus saved the console about 5%.

**The relay and the console miss their limits by 13%, and a busy voter does too.** Two sectors a batch are already 3.2 kB of the relay's 4.5, and ext4's own journal is about 0.6. At the console, folds and checkpoints are 8 kB: each
command's record spills onto a page of its own, and a checkpoint comes every 80 commands. A longer journal would save about 1 kB. More needs fewer batches, and so a change to when the core saves.

The count of syncs is as it was. A real card programs 16 kB or more for each, so its wear falls by less than these bytes do. No real card was used.

## Syncs of 30 ms

The reference field at ten commands a second, in the simulator, with every node's disk slowed. Figures are p50 and p99 in seconds. The cost stayed within 1%.

| a write takes | seed 7101 | 7102 | 7103 |
| --- | --- | --- | --- |
| 5 ms, the default | 1.50, 1.78 | 1.33, 1.57 | 1.46, 1.86 |
| 30 ms | 1.58, 1.86 | 1.40, 1.70 | 1.54, 2.14 |
| 60 ms: two syncs of 30 | 1.65, 1.98 | 1.48, 1.82 | 1.61, 2.16 |

The median grows by three writes' time, as expected, so such a card costs a tenth. The seal is half of that. Its sync cannot overlap the commit's, or a power cut could leave it ahead, and that reads as damage.
