# A gate opened after an urgent "close" that had expired on its way

**Found by** the tester of the clients. A console was off for 35 s while "open" (expiry 300 s) and then an urgent "close" (30 s) waited at the broker. The "close" was `unsent`, and the "open" went out. Two `send`s at a frozen console did the same.

**Cause.** An urgent command that had expired on arrival cancelled nothing, lest an old one cancel a new one. But its wait is only a bound: it may be a second old.

**Fix.** The exception is deleted. An urgent command takes its targets from whatever reached the console before it.

**Cost.** A stale urgent command from a broker can cancel a newer one that is still queued, whose sender is told so.

**Still open.** The same tester showed that with an urgent command that had not expired. MQTT dates no message, so the console cannot tell which of the two was given first.
To spare the routine one would let a truly older one follow, and to send it first ends in the same position of the gate, with nobody told. So it cancels, and says so.

**Tests.** `CommandQueue.AnUrgentCommandThatExpiredOnItsWayToTheConsoleStillCancelsThoseBeforeIt`, which replaces one that demanded the exception, and `OpenBugAnUrgentCommandThatWaitedAtABrokerSparesANewerOne`.
