# After a split, a bridge with `--from` published nothing below that index

**Found by** the tester of the cursors. The bridge said that the broker would get its whole log, and then waited for entry 13 of a log that had 6.

**Cause.** It started over at `--from`, an index of the history that was given up. A bridge that had published nothing yet, or whose broker had lost its cursor, named no hash, and so never noticed the split.

**Fix.** The cursor file says that the bridge has started over, and `--from` then no longer counts. It also keeps the hash of the entry before `--from`, which the node checks whenever the bridge goes back there.

**Cost.** One more request at the first start. After a split the broker also gets the entries below `--from` that both histories share. A `--from` beyond the end of the log names no entry, so it holds for whichever history reaches it.

**Tests.** `tests/e2e/test_bridge_from.py`.
