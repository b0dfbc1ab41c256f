# `revoke` of two voters unseated the live one, and kept the lost one

**Found by** the tester of the core. Of three voters, a console had just signed off, and a relay then went out of reach. Both were revoked. The relay kept its seat, and the mesh stopped.

**Cause.** A console is barred at once, and a relay only once the wraps are in. Meanwhile the relay counted as one that stays, on its answer to the sign-off's roll call.

**Fix.** Only answers to a call made after the bar count. A revoked voter counts as leaving from the record on, also for `sign-off`.

**Test.** `SeatStory.NoSeatIsGivenUpOnTheWordOfAVoterThatIsRevokedTooOrHasGoneSince`.
