# A swapped gate missed its last command, if that had about 200 bytes

**Found by** the testers of the authority, the operator's tools and commands. After the field card's swap, a gate did not close, and a valve took an older position. A "close" that was stamped while the enrolment was on its way was refused too.

**Cause.** Such a command has only a MAC, under the old unit's key.

**Fix.** Its console [signs for it late](../late-signatures.md). The new unit waits for that, and raises an alarm while it lacks it.

**Tests.** `SwapStory.*`, `SeededSwapStory.*`, `SwappedGate.*`, `tests/e2e/test_swapped_gate.py`.
