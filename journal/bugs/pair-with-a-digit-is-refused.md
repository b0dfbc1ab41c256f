# `open co2=high` is refused as a mistyped start time

**Found by** a tester of the gate's fixes.

**Cause.** [A fix](mistyped-time-opens-other-gates.md) took any name that ends in a digit for a unit's.

**Fix.** If the value is a plain word, the number must stand apart, as in `dam-3`, or follow the topic or the stem of the unit's own name. The first fix took any value so, and its tester opened a gate with `open ridge2="600"`.

**Test.** `Gate.OpensAtOnceForAPair…`.
