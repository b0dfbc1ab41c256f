# `revoke` never ended while a console had signed off

**Found by** the tester of the changes to the seats. Of three voters, one console had signed off and was on, and the relay was stolen and away. `revoke` ended with code 4, and the thief kept the key. After a power cut the mesh waited for the stolen relay.

**Cause.** [The rule for a barred seat](revocation-leaves-no-quorum.md) kept it in case that console were switched off. But a silent voter makes up for nobody.

**Fix.** A barred voter that lets a call pass loses its seat once most of the rest answer, signed off or not.

**Test.** `SeatStory.AChangeOfKeyWaitsForNoSeatWhoseVoterIsAway`.
