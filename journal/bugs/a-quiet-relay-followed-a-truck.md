# A relay of an idle mesh followed a truck's needless `go-on`

**Found by** the tester of the order. With no console on, the relay obeyed the truck, and then halted with it.

**Cause.** It took an order that had not moved for 70 s for stopped. With no console, a sound order moves only when it is asked.

**Fix.** The 70 s count from the meeting, which asks for a pulse. A unit that holds the order to go on for its view counts as before.

**Cost.** A unit that missed a rightful small `go-on` follows 70 s after it meets it, and not at once.

**Tests.** `TwoHistories.AUnitFollowsALighterHistoryOnly…`.
