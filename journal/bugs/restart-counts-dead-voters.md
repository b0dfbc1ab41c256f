# A restart made dead voters count as spare

**Found by** the tester of the order. Five minutes after three of nine voters died, a restarted console said that it had four to spare 4 s ago.

**Cause.** A voter that this boot had never heard was dated by the view's start.

**Fix.** Such a voter is unknown, and none to spare.

**Test.** `SeatStory.AConsoleThatRestartsCountsNoDeadVoterAsSpare`.
