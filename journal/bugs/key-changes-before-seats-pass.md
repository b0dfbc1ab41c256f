# `revoke` or a power cut just after swaps stops a small mesh

**Found by** the tester of the seats' fixes.

**Cause,** as read. The change of key does not wait for a seat that a replaced unit holds. After a power cut, the new units' blank answers hide the old ones'.

**Open.** No fix has been tried. `SeatDuringRefill.OpenBugTheKeyWaitsForIt` is expected to fail, and no test shows the power cut.
