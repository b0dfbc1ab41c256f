# After a burst of requests, an earlier "open" undid an urgent "close"

**Found by** the tester of the limits. 400 requests with no token came at once, and 0.1 s later a "close" from the Python client on that machine.

**Cause.** The counts of plain requests run ahead of the clock in a burst, and shared a giver's name with the machine's tokens.

**Fix.** Plain requests count under a name of their own.

**Cost.** `curl` and `send` on one machine are in doubt for 0.25 s.

**Tests.** `DatingOfRequests.ThoseWithNoTokenShareNoGiver…`.
