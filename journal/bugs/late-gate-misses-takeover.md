# A gate that started at the present called a new console's commands forged

The tester of zones and keys started relays at the present within seconds of a replacement console. Now and then one called its commands with MACs `forged` from then on.

**Cause.** The node passed over the order in its log, since the earlier orders had yet to come as notices. The console's first signature then went by
unnoticed, and nothing looked for it once the chain had linked up.

**Fix.** When a notice adds an order to the chain, or moves one, the verifier reads the entries behind it again.

**Test.** `VerdictStory.ANodeThatStartedLateFindsATakeoverThatCameBeforeItsOrder`.
