# A passed "close" went before an older "open" that stayed behind

**Found by** the tester of the clients' record. A zone's "sound", or an expired urgent "close", lay between them.

**Cause.** Passing on had a rule of its own for what an urgent command takes. That knew neither kinds, nor that an urgent command loses targets only to a logged one.

**Fix.** It uses the queue's rule. An urgent command that stays is in the way until one that takes its target is passed.

**Test.** `PassingOn.AZonesSound…` and `PassingOn.NothingPassesAnUrgentOpen…`.
