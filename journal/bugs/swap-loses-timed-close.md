# A swap loses a timed "close" that has an expiry

**Found by** the tester of the clients' record. It reached the old gate in time. The gate was swapped before its start, and never closed.

**Cause,** as read. Only the old card knows that it came in time.

**Open.** No fix has been tried. `SwappedGate.OpenBugKeepsATimedClose*` is expected to fail.
