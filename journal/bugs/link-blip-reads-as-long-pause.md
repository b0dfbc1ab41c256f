# A link that dropped for seconds read as a pause since the node's boot

**Found by** the tester of the connectors. A cut of 5 s fired the critical alert.

**Cause.** When a peer was last heard was forgotten with its stream.

**Fix.** The gateway keeps that time.

**Test.** `CarrierStory.APauseCountsFromWhenTheLastLinkWasHeard`.
