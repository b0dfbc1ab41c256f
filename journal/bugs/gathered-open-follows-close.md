# With no fault, an "open" followed its sender's urgent "close" at another console

**Found by** the tester of the clients' record. It showed in 3 of 5 rounds.

**Cause.** The "open" waited 0.9 s for company, and was stamped before its console had the "close".

**Fix.** A dated "open" or "stop" waits for no company. The finder's script then held in 5 of 5.

**Test.** `KeyDate.AnOpenDoesNotWaitForCompany`.

**Cost.** A burst of them is packed less. That was not measured.

**Open.** An "open" that is stamped while the "close" is on its way still follows it: `KeyDate.OpenBugAnOpenFollowsNoClose…`. Waiting for the log only moves that window. The log would have to judge by dates, and every "open" carry one, which was not built.
