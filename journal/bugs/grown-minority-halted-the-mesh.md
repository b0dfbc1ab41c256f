# A minority's history grew, and halted the working mesh

**Found by** the tester of the histories' fixes. Three of eleven units went on needlessly, and three more came on beside them. At the meeting the mesh halted, though it had nine voters.

**Cause.** The test for most of the roster took the present weight, which grows with the voters.

**Fix.** Only a record's claim can be most of the roster. Voters count only against another history's weight.

**Tests.** `HistoryWatch.VotersThatJoinAMinorityDoNotMakeItStopTheFirstHistory`.
