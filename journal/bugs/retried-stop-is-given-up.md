# A retried urgent "stop" was given up with no fault

**Found by** the tester of the urgent commands' second fixes. Its script is lost, and two ways were found.

**Cause.** A "close" that waited behind it ended it after 3 s, though one round of the order can take that long. And it gave way to any later urgent entry, such as its zone's "close".

**Fix.** A console that is level with the log waits until that "close" is pressing. An entry for gates leaves known sirens their "stop".

**Test.** `KeyDate.ARetriedStopIsNotGivenUp…` and the one after it.

**Cost.** While the order stands still, a routine "close" can wait 15 s for its stamp in place of 3.
