# A `go-on` against half of the voters can seat a dead one in their place

**Open.** Found by the tester of the changes to the seats, also in release 3.0.0. Two of four voters were cut off and named. A survivor died before the order took effect, and the two came back. The mesh then paused, though three ran. The test is `OpenBug.ThreeOfFourVotersResumeIfTheFourthDiesDuringAnOrderToGoOn`.

**Cause.** Only an order with [its own ballot](../go-on-own-ballot.md) can lapse. Under any other, `next_seating` gives up the seats of the named, even if they have answered and a survivor has not.
