# A stalled request with a token undid its own giver's later "close"

**Found by** the tester of the clients. The "open" had no `given`, and stalled for 6 s.

**Cause.** It was dated by its arrival, and a giver's counts decide only a doubt.

**Fix.** The console remembers the newest token of each of the last 4,096 givers, and dates an earlier one back from that.

**Tests.** `DatingOfRequests.ATokenThatFollowsALaterOne…`.
