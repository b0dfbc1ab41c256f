# A restarted relay read `expired` for commands with a year to live

**Found by** the tester of the clients' record: in every run under load.

**Cause.** An unknown age counted as expired. The age is withheld from before a boot, and after a wait of over 254 s, though the time since the stamp is known.

**Fix.** That time is kept apart, and the expiry reads only it.

**Test.** `FreshnessStory.ARestartedGateKnowsThatAnExpiryHasNotPassed`, and `AgeGauge.AnUnknownWaitDoesNotEndAnExpiry`.
