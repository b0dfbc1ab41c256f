# A broadcast that outlived its console's boot is older than any folder

**Found by** the soak, seed 910010. Its `vs_installation` was `unknown` at every node, for good.

**Cause.** Only a command with targets was dated, and carried its wait.

**Fix.** A broadcast is too. That costs it up to 5 bytes.

**Test.** `FreshnessStory.ALeftoverBroadcastTellsItsWaitToo`.
