# A late retry of an expired "open" opened a closed gate, again

**Found by** the tester of earlier releases' bugs. After 4,096 further commands, a retry under the user's own key was sent.

**Cause.** A redesign had deleted [the endings](../endings.md) with their tests.

**Fix.** They are back, in the pages that release 3.0.0 used, for every key. Those that an upgrade to 4.0.0 has erased are gone.

**Tests.** `Endings`, ported from 3.0.0.
