# A power cut after a change of console forked the log

**Found by** the tester of the order. Two commands were accepted at one index, though both consoles were back within 10 s.

**Cause.** The wait ended once the sources of the remembered view had spoken. The console that knew better was admitted by a view that the voters had forgotten.

**Fix.** The wait is never cut short, but at a first founding. [The cost](flicker-after-power-cut-loses-accepted.md) is 10 s or more for each power cut.

**Test.** `OrderPowerCuts.TheVotersWaitForAConsoleThatIsNoSource…`.
