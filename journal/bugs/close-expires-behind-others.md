# A "close" that came in time failed after 256 other commands

**Found by** the tester of the limits. `act` was down meanwhile.

**Cause.** The node keeps 256 marks of timely arrival, and a dropped one read as late.

**Fix.** It reads as unknown, and a safe action is obeyed in doubt.

**Test.** `Close.WhoseArrivalTheNodeHasForgottenIsCarriedOut`.
