# An IP link brought a given-up key

**Found by** the testers of the authority and of the connectors. A lost gateway came back by its link, every node took the lost side's key, and a revoked unit read commands again.

**Cause.** Only the radio asked whether a wrap came from a history that was given up. A greeting named no view.

**Fix.** Greetings name their view, and `KeyStore::hear_wrap` takes the sender's view and makes the check itself.

**Test.** `SplitAtALink.ALostGatewayBringsNoGivenUpKeyAndRaisesAnAlarm`.
