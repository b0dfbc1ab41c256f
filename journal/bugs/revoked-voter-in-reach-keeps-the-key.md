# A revoked voter in reach kept the key while other voters were off or signed off

**Found by** the tester of the changes to the seats, with two consoles and a relay. `revoke` ended with code 4 for as long as one console stayed signed off. Release 3.0.0 changed the key.

**Cause.** To [keep a quorum](revocation-leaves-no-quorum.md), a barred seat stayed until most of the other voters had answered.

**Fix.** As few absent voters as it takes [lose their seats too](../account-of-the-seats.md), so the key changes and the order goes on. A console that is left as the only voter is told at sign-off that its vote is needed.

**Tests.** `SeatStory.RevokedVotersLoseTheKeyAndLeaveAQuorumBehind`, `RetiredVotersLeaveAQuorumBehind` and `AConsoleThatHasSignedOffMayStillGoWhenAVoterIsBarred`.
