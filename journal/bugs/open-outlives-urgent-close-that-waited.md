# A gate opened after an urgent "close" that had expired on its way

**Found by** the tester of the clients. A console was off for 35 s while "open" (expiry 300 s) and then an urgent "close" (30 s) waited at the broker. The "close" was `unsent`, and the "open" went out. Two `send`s at a frozen console did the same.

**Cause.** An urgent command that had expired on arrival cancelled nothing, lest an old one cancel a new one.

**Fix.** It overtakes the commands that are as old as its own wait. If it is to a zone and there is such a command, its mark goes on all that are queued.

**A wrong turn.** At first the exception was simply deleted. The tester of the tools' fixes then had a dead "open" from the broker cancel the operator's fresh "close", so that neither went. The next form spared all or none, and the tester of the last fixes undid that with an older command to another zone.

**Still open.** An urgent command that has waited, and not expired, can cancel a newer one. MQTT dates no message, so the console cannot tell which of the two was given first.
To spare the routine one would let a truly older one follow, and to send it first ends in the same position of the gate, with nobody told. So it cancels, and says so.
Likewise a dead one spares a command that was given at the console during its wait, though that may be the older.

**Tests.** `CommandQueue.AnUrgentCommandThatExpiredOnItsWayCancelsOnlyWhatHasWaitedAsLong`, and `OpenBugAnUrgentCommandThatWaitedAtABrokerSparesANewerOne`.
