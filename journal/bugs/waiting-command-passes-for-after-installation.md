# A command that waited at its console passed for later than its target's installation

**Found by** the tester of the clients' record: it was 26 s old, and the folder 8 s.

**Cause.** Only the stamp was compared.

**Fix.** The wait counts. Calling every unknown wait "before" would have made all gates ignore an urgent command that outlived a restart. So a wait of over 254 s, or through a restart, travels as mesh time in `long_wait_s`.
The first version counted the wait as it travels, rounded up. Under load, commands sent just after a founding then read as older than their gates. It is now rounded down.

**Cost.** Five bytes on such a command.

**Test.** `FreshnessStory.WhatWaitedLongAtItsConsoleIsLiveButOlderThanAGateInstalledMeanwhile`, and `CommandQueue.ALongWaitTravelsAsMeshTimeAlsoAcrossARestart`.
