# `open north-gate=ten` opens the other gates

**Found by** the tester of the gate's second fixes.

**Cause,** as read. A relay knows no other unit's name, so it guesses by a last digit.

**Open.** Taking every pair for a time was tried, and would refuse `open reason=fire`, which works today. `ActOpenBug.AMistypedTime…` is expected to fail.
