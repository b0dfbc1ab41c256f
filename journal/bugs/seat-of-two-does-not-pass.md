# In a mesh of two, a replacement gets no seat

**Found by** the tester of the operator's tools. The order stopped at the next `revoke`.

**Cause.** Of two voters, one with no history must stay silent, since its answer would hide the true one.

**Open.** It was let answer while the old unit was confirming. One answer of two ends the view, though, so the ballot needed the old unit's, which seated that again or stopped the order, in 4 seeds of 4. `SeatOfTwo.OpenBugTheSeatPassesToAReplacement` is expected to fail.
