# The next command hides a failed "sound" at a gate

**Found by** the tester of the gates' last fixes.

**Cause.** Not traced.

**Open.** No fix was tried. No test shows it.
