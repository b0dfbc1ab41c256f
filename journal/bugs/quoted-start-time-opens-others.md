# `open canyon="600"` opens the other gates at once

**Found by** the tester of the gates' last fixes. So do `canyon=~600` and `canyon=`.

**Cause.** The pair is not taken for a mistyped start time.

**Open.** No fix was tried. No test shows it.
