# `revoke` could stop a small mesh

**Found by** the tester of the seats, by reading. Of three voters one was dead or had signed off, and another was revoked. Nothing more was accepted.

**Cause.** Ten seconds into a change of key, the seats of the revoked went whoever was left.

**Fix.** That flag is gone. Every barred seat goes by one rule: most of the other voters have answered a call. That [kept the key from changing](revoked-voter-in-reach-keeps-the-key.md), until absent voters lost their seats too.

**Tests.** `SeatStory.RevokedVotersLoseTheKeyAndLeaveAQuorumBehind` and `SeatStory.AConsoleThatHasSignedOffMayStillGo…`.
