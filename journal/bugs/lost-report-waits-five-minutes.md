# A lost "failed" waited five minutes

**Found by** the fixer of the receipts, on giving the zone stories their old limits back. The story of a zone that fails passed on its seed, and missed its 30 s on 5 of 40 others.

**Cause.** A console cannot tell a lost report from an application that takes its time, so it always waited five minutes.

**Fix.** Once other targets of the command have reported, and no more do, it asks for the rest as it would for a lost "delivered". With one target there is no such sign, so it asks after a minute. A target that was asked too early floods its report when it comes: requests grow rare, and a flood outlasts a cut.

**Cost.** One flood for a command whose targets finish over 5 s apart, or 20 s under load. Up to two more requests for a command on which nobody reports, within the same one a minute, and a flood for a report that takes over a minute.

**Tests.** `ReceiptRequests.OnceOtherTargetsHaveReportedAMissingOutcomeIsAskedForSoon`, `UnitStory.WhenAWholeZoneFailsAllSaySoAndOnlySomeSayWhy`, `LostReportStory.*`.
