# A long log: damage, memory and reads

Figures are from `bench/card.py` unless it says otherwise, each from one run on a busy machine.

## One bad bit stopped a gate

A read that found nothing made the next write check the whole file, and rebuild it if its structure was wrong. With 2.6 million entries a "close" took 15 to 19 s, and 23 s after a blank sector, in a stress test. With a million the benchmark gave 9.4 and 12.3 s. A month's log would take minutes.

| option | verdict |
| --- | --- |
| Skip the check if only a checksum fails | It leaves a bit in a page's header, and every blank sector. |
| Rebuild a little with each write | It needs the room twice, and writes 7 GB to a card that is already failing. |
| Begin a new table at each damage | Readers of absent entries would begin one too. |
| Write around the damage | Chosen. |

A fold reads back what it wrote. If that fails, or SQLite finds damage, it puts its entries in a second table, `strays`, which is read first. The work does not depend on the log's length. A file of up to 4 MiB is still
checked and rebuilt, since that takes a second and leaves it clean.

The slowest "close" among 2.6 million then took 0.83 s after a bad bit, and 0.86 s after a blank sector. Thirty seeded faults in leaves, inner pages and the last page needed no rebuild.

**What is left.** Damage to the records still brings a rebuild, and the node then judges its whole log again. That is a known issue. And if a stray's row is lost to a second fault, a read falls through to the first
table, which may hold that entry as it was before it was judged or replaced.

## Retry keys

The store kept a copy of every record, to rebuild from, and the start made two more, which the allocator never gave back. The store now hands the pages of keys over and keeps their checksums, and the host trims the heap.
With 1.6 million keys a restarted relay held 59 MB of its own before, and 16 MB after, of which 2.5 MB is the node. The benchmark, with a million, gives 36.1 bytes a key before and 8.7 after. The peak at a start fell only from 35 to 25.

The price: a page of keys that goes bad while the node runs is no longer healed by a rebuild, and counts as damage at the next start.

One run read 16.6 bytes a key. Its log was inherited, and the successor's bundle listed 650,000 made-up commands as forged. The benchmark now fills a folder directly.

## A new `act`

It parsed its unit's whole history into one list of JSON documents, at 5.8 kB a command: 35 MB for 3,000, and 196 MB for 30,000. Reading only the newest would miss a "close" behind many commands that are not understood, or of
other topics. So it still reads all, a line at a time. Past the 4,096 that can be answered, it keeps those that wait for their time, and the last of each sort. It peaked at 17 MB with 3,000 past commands, and 20 MB with 30,000.

## Reads

- **A filter with a limit** walked its links from the log's end, since they lead backwards. A forward scan now races that walk, so the cost is at most twice the better one. The first two of 2,000 matches take under 200 reads, in a test.
- **An import's check** was said to read its file 4.7 times. That counted the page cache, and is 6.3 with a key in each entry, since each is saved again with its verdict. The card itself gave 78 MB for a file of 81, so nothing was changed.
- **A timeline's page** ends at 32 MB, and goes on in the next.

## Old formats

A console's old commands are now converted once, before the node starts, which took their hooks out of the node, the console and its book, and saved no lines. The rest was left. Entries and signed records cannot be rewritten. The
other old records differ by a field at their end, or by a mark, which takes a line or a few where they are read; a conversion would need a second copy of each decoder.

One class for what the logbook and the notebook share was written and dropped: it added 100 lines, and removed 99.
