# A founder's entry from a backup founded a second order

**Found by** the developers, as a known issue.

**How it showed.** The bundles are backed up before their first use, as the register should be. Later the units are installed from that backup, and their data folders emptied. They begin a second log under the same mesh id.

**Cause.** Using an entry left no trace but in the data folder.

**Fix.** The first start renames the entry to a mark in the unit's bundle, beside which any copy counts for nothing, whether `install` or `cp` brings it. A founder of an earlier release gets the mark at its next start.

**Rejected.** Tying the entry to its file's inode: bundles travel on sticks, by design. An expiry: boards have no clock, and units may lie in store for a year.

**Cost.** A founder that has run without its entry cannot be given it later. It answers as a wiped one.

**Test.** `tests/e2e/test_founders.py`. Fresh cards have no mark: see [the forks that remain](forks-that-remain.md).
