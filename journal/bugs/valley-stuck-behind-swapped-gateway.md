# A valley never caught up behind a gateway that started at the present

**Found by** the tester of the connectors. Its gate stayed open after two accepted "close" commands.

**Cause.** Only the radio fetched entries for others. A link served only from its node's own log.

**Fix.** Links share the radio's `ProxyFetcher`. A peer's want starts an errand, and any errand is also fetched over links, in turn with the node's own gap.

**Test.** `CarrierStory.AValleyCatchesUpBehindAnyGatewaysThatStartedAtThePresent` and `GatewaysPassOnMoreThanTheyCanCarry`.
