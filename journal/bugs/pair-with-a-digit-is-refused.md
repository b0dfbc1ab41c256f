# `open co2=high` is refused as a mistyped start time

**Found by** a tester of the gate's fixes.

**Cause.** [A fix](mistyped-time-opens-other-gates.md) took any name that ends in a digit for a unit's.

**Fix.** The number must stand apart, as in `dam-3`, or follow the topic or the stem of the unit's own name.

**Test.** `Gate.OpensAtOnceForAPair…`.
