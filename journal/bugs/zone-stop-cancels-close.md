# A zone's urgent "stop" cancelled its gates' "close"

**Found by** the tester of the clients' record, as a lead.

**Cause.** Gates are awaited on "stop", and so counted as its targets.

**Fix.** If the zone has sirens, it leaves the gates their "close".

**Test.** `Precedence.SoDoesItsStop…`.
