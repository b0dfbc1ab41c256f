# Swaps with `start-at-present` used up a small mesh's voters

**Found by** the tester of the core. Three of five units were swapped so, minutes apart, and the order stopped though all five ran.

**Cause.** Such a unit never confirms, but its id kept the seat until somebody volunteered. A small mesh has nobody.

**Fix.** When it is called, it resigns. Its seat then goes as a retired unit's does: by a decision of the present view, once most of those that stay have answered. It volunteers again if it is emptied.

**Rejected.** To refuse the late start. It is also the remedy for a gap that nobody can fill.

**Cost.** The mesh has fewer voters, as if it had been provisioned without those units. Three such swaps at once still stop it, since they leave no quorum to decide.

**Test.** `SeatStory.UnitsThatStartAtThePresentLeaveTheirSeats…`.
