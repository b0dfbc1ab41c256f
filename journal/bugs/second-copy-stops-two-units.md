# A second copy stopped a mesh of two

**Found by** the tester of the core: nothing was accepted while a spare with an empty folder was on.

**Cause.** Its blank promise froze the view, and hid the true voter's.

**Fix.** Among one or two voters a blank answer makes no quorum, so none is given without an order to go on.

**Test.** `OrderSeats.AnEmptySecondCopyOfOneOfTwoVotersStopsNothing`.
