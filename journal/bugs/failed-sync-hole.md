# After one failed sync, later writes were lost at the next kill

Found by the tester of the disks. A console's journal failed one sync. The node recovered, confirmed three commands, was killed, and had forgotten them.

## The cause

SQLite syncs in the middle of a commit's last padding frame, and leaves its tail to the next sync. When that one fails, the tail is gone, but the connection's index of the journal still counts it.
`Store::write` tried again on that connection, and so wrote behind a hole. The fault of design was wider: after any failure, the store went on trusting SQLite's picture of the files.

## The fix

All writing goes through `Store::attempt`. Any failure closes both connections without a checkpoint, syncs the files, drops them from the page cache, and opens them afresh.
The journal is then moved into the database before anything more is confirmed. If the reopened database is behind the last confirmed commit, it is rebuilt from the records in memory.

A checkpoint on the old connection is no cure: it would copy the torn frame into the database without checking it.
Closing first has a price of its own. A card that the kernel has made read-only cannot be opened again, so the store tries the files for writing before it lets the old connections go.

A failed write costs about seven more syncs, and reading up to 1 MiB of journal again.

## The test

`EveryFault.*` repeats one run with a fault at each sync, write and read in turn, on a model of a card whose failed syncs forget their pages. The run goes on, or is killed, or meets the same fault through its next start.
Then it starts, loses its power, and starts again. All that was confirmed or read as saved must be there, with no alarm. The model takes names in a folder to be durable at once, and no real card was tried.

The test found one more fault in the first form of the fix: a start with a rebuilt file not yet in place ended the process if the folder's sync failed. The store now reads that file where it lies.
