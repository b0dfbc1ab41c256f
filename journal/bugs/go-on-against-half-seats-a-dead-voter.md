# A `go-on` against half of the voters could seat a dead one in their place

**Found by** the tester of the changes to the seats, also in release 3.0.0. Two of four voters were cut off and named. A survivor died before the order took effect, and the two came back. The mesh then paused, though three ran.

**Cause.** Only an order with [its own ballot](../go-on-own-ballot.md) can lapse. Under any other, `next_seating` gave up the seats of the named, even if they had answered and a survivor had not.

**Fix.** They keep their seats if the quorum needed their answers.

**Test.** `SeatStory.ThreeOfFourVotersResumeIfTheFourthDiesDuringAnOrderToGoOn`.

**Left.** A survivor or stand-in that dies once the proposal is made needs a second order. It may have been chosen, and a dead stand-in looks just like one that is accepting commands out of reach.
