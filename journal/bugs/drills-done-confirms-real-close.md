# A drill's "done" confirmed a real "close"

**Found by** the tester of the core. A gate had reported a drill's "open" done, [joined the real mesh](stray-beside-late-starter-does-not-halt.md), and was told to start at the present. The real "close" at the same index then read `confirmed`.

**Cause.** Reports are saved by index, and a sheet is proved by the hash at its end. Across a skipped gap, that hash says nothing of the earlier entries.

**Fix.** A target drops its reports of entries before its first index. A console that had not heard them reads `unknown`.

**Test.** `Receipts.AUnitDoesNotTellWhatItHadReportedOfALogThatMayBeAnother`.
