# A thawed node obeyed an "open" that was 69 s old

**Found by** the tester of the clients' record. It took a thaw just after a call had timed out.

**Cause.** Any call without an answer counted as a restart, which restores a position at any age.

**Fix.** The inbox's end names the node's `run`.

**Tests.** `ActModel.*`.
