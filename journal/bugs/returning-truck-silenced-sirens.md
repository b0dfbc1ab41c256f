# A truck that drove back into range silenced the sirens that had been ordered meanwhile

**Found by** the second tester of the clients' record. It had missed a power cut, so mesh time stepped. A link that became faster did the same in a valley.

**Cause.** The time since a stamp was given only for a clock that was in step, though the size of the step was known.

**Fix.** It is given across a step, once the neighbours have agreed on the new clock's name. Of several possible clocks the slowest counts.

**Tests.** `TimedStart.OutlastsTheReturnOfAConsoleThatMissedAPowerCut`.
