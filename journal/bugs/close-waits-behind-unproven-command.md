# A swapped gate let a signed "close" expire behind an unproven command

**Found by** the tester of the late signatures, before their release. A gate had a long "open" from a console that was then switched off. During the swap, another console sent "close" with an expiry of 20 s. The new gate never closed, where 3.0.0 closed in 4 s.

**Cause.** The node held the "open" back for its signature, and all entries behind it. Only a command from after the enrolment ended that wait.

**Fix.** An entry is held back only while every later command to the unit awaits its signature too. `act` had a like fault: an older "close" waited 20 s for the proof of a command that the gate could not have understood. It no longer waits for that. The node knows no topics, so its own wait delayed that "close" by 40 s more. An inbox now ends at once before the unproven command, and `act` reads on without waiting.

**Tests.** `SwapStory.ACommandFromBeforeTheEnrolmentWaitsForNoSignature`, `SwappedGate.AwaitsNoProofOfACommandThatItCouldNotObey`.
