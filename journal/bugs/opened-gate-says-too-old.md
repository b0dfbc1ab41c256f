# A gate that had opened reports "too old"

**Found by** the tester of the clients' record. `act` was killed in mid-move, and came back after the expiry. The receipt read just as if the gate had never moved.

**Cause.** Only events were recorded as begun.

**Fix.** So is an unsafe position, in a save that was made anyway. If it is not repeated, it fails as "interrupted". The state is `unknown`, as after any failed move.

**Tests.** `Gate.AnOpenThatWasCutShort…`, and `Gate.AMoveThatWasCutShort…`, which had asserted the bug.
