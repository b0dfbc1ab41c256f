# Calling one plan off dropped another plan's "open"

**Found by** the tester of a crew's jobs. The escape road never opened, and its run read "failed: called off".

**Cause.** A called-off step got a fault, so it counted as a command that was not obeyed, and barred the unsafe ones before it.

**Fix.** `fold` takes the step out before any other rule. A run's step replaces no command that waits.

**Test.** `CallOff.OfOnePlanLeavesAnothersOpen`, and `CrewsModel`.
