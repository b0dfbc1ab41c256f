# A gateway with slow links never asked its uplink for missing entries

**Found by** the tester of the order. A hub had an uplink and five links of 500 ms. The uplink dropped during a refill, and returned. The hub and all behind it then fetched nothing, for good.

**Cause.** One stream fetches at a time, and the turn was offered in the order of their ids. The five claimed the hub's own tip, and rested only 2 s after an empty answer. So one was always ready before the newest stream.

**Fix.** The stream that has waited longest gets the turn. One that brings entries keeps it for eight fetches, so a refill does not pay for a round of empty answers each time. A growing rest was not chosen, since a peer that had since got the entries would be asked late.

**Test.** `IpLinkStory.AHubAsksItsUplink…`.
