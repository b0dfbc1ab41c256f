# Nobody caught up beside a relay that had gone on alone

**Found by** the tester of the order. Two voters that were off for 30 s still lacked a command 200 s later.

**Cause.** A node served no checkpoint for as long as it heard a later history.

**Fix.** It serves again once its own history is seen to go on, which is when the alarm of a split is up.

**Test.** `LapsedGoOnStory.NodesCatchUpBesideARelayThatHasGoneOnAlone`.
