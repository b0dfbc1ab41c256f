# A restart made an urgent command forget what it overtook

**Found by** the testers of the commands and of the clients' record. A retry elsewhere of a stamped, inherited or given-up "open" reopened the gate.

**Cause.** The links between commands were unsaved, and made only for the line and the stamps.

**Fix.** The countermand is derived from the saved book.

**Test.** `CountermandModel.*` and `CountermandStory.ItStopsTheRetryOfOneThatHadExpiredBeforeIt`.
