# A replacement confirmed nothing while the old unit was on

**Found by** the tester of the authority. The new gate closed, and each sender was told `disputed`.

**Cause.** Two boots under one id were twins, whatever their bundles.

**Fix.** The units state their generations in the notice by which they find each other. Only two of the present generation are twins. A first cure ignored the old unit altogether, but the same finding is what keeps the two from taking a vote from each other. So an id that two units share still gives up its vote.

Its tester found that a replacement's true twin could then go unnoticed for a minute, since that ignored a notice from before it knew the time. It now answers one. The exchange still takes a crossing more than for an id's first unit.

**Tests.** `FormerHolderStory.*`, `DuplicateIds.AReplacementsCopy*`.
