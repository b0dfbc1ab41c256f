# A freeze made an old "open" young

**Found by** the tester of the clients' record. A console was frozen just as it took an "open". The command was dated later by the whole freeze, beat an urgent "close" that had been given elsewhere meanwhile, and opened the gate.

**Cause.** `NodeHost::submit` worked the wait out at one reading of the machine's clock, and noted the submit at a second. `SubmitTimes` then postdated the command to that one.

**Fix.** A real radio's clock is the machine's, so the host dates a request by the event's own reading, and postdates nothing. On the simulated medium one reading serves both.

**Tests.** `HostOfARealRadio.AFreezeWhileItTakesACommandLeavesItsDate`.
