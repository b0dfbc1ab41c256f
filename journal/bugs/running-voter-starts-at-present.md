# A running voter that started at the present answered no ballot

**Found by** the tester of the order. In a mesh of three, the next restart of another voter stopped the order.

**Cause.** The voter still passed for the boot that the view had named, which may answer only with a whole log.

**Fix.** It is seated anew as a blank voter, and keeps its vote.

**Test.** `SeatStory.AVoterThatStartsAtThePresentWhileItRunsStillMakesUpAQuorum`.
