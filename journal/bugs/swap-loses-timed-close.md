# A swap loses a timed "close" that has an expiry

**Found by** the tester of the clients' record. It reached the old gate in time. The gate was swapped before its start, and never closed.

**Cause.** Only the old card knows that it came in time.

**Fix.** A timed safe command from before the installation counts as having come in time, unless the old unit is known to have refused it.

**Test.** `SwappedGate.KeepsATimedClose…`.
