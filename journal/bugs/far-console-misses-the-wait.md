# A far console was back in time, and heard too late

**Found by** the tester of the core. A console six lossy hops out returned 9.5 s after the voters, and the log forked.

**Cause.** The voters waited just the 10 s that a console may take to return, which left it no time to join the radio and be heard.

**Fix.** While any known console is silent, they wait 25 s. If the view has sources and no console speaks at all, they wait a minute. A founding still waits 10 s.

**What is left.** A wait without limit closes this for any delay, but then one crashed console blocks the mesh: see [the forks that remain](forks-that-remain.md).

**Tests.** `OrderPowerCuts.AConsoleThatIsBackInTimeMayTakeLongToBeHeard` and `WhileNoConsoleIsOn…`.
