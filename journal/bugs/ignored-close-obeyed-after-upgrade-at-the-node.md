# An ignored command became authenticated later

A tester who followed up suspects sent "close" before a gate's unit had its first keys. The gate ignored it, and obeyed it minutes later, at its own restart.

**Cause.** At the node: the same entry read as unproved before the new bundle, and as `authenticated` after it.

**Fix.** A node saves how far it had delivered when it got its keys, and authenticates nothing up to there.

**Test.** `VerdictStory.AUnitThatGetsItsKeysLateReadsTheOrdersAndChangesNoEarlierReading`.
