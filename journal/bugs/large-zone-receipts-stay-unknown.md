# Members of a large zone stayed `unknown` for over a quarter of an hour

**Found by** the tester of the clients' record: one command to a zone of 296, whose console was off for 40 s just after.

**Cause.** All members flooded with one version. The mesh keeps 256 receipts and retires the lowest, so the floods of the lowest ids died at their authors, and a console's request could die likewise.
The few that were `unknown` also took turns in the requests with hundreds that lacked only an outcome.

**Fix.** A flood or a request takes a version above the lowest that a full store holds. Half the room for repeated questions goes to those that are `unknown`. There is no cost.

**Again.** Longer receipts reshuffled the story, and five members stayed `unknown`. Questions for outcomes that had never been asked for came before all repeated ones, and filled every request, one a minute. They now leave that half free too.

**Tests.** `ReceiptRequests.NorDoOutcomes…`, `ReceiptStory.AConsoleThatWasOffHearsFromMoreMembersThanTheMeshKeepsReceiptsOf`, `ReceiptRequests.OutcomesThatNobodyReportsDoNotCrowdOutAnUnknownReceipt`.
