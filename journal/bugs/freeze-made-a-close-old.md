# A freeze made a new "close" old

**Found by** the tester of the clients' record. A request that came during a freeze got a span that ended where the freeze began, so an older "open" counted as later.

**Cause.** The host paired the radio port's reading with a later one of the machine's clock, and took a freeze between the two for a lag of the node's clock.

**Fix.** On a real radio no lag is estimated. The least wait comes from the event's own reading.

**Tests.** `HostOfARealRadio.ACommandThatCameInAFreezeIsNoOlderThanItIs`.
