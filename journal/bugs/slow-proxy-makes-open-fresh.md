# Behind a proxy that is always slow, the bridge's expired "open" is fresh

**Found by** the tester of the fix for a stalled proxy.

**Cause.** The bridge dates a request by the most that the node's clock can read. A delay that every request has is part of that bound, so the node sees none.

**Open.** The least reading made an urgent "stop" older than a "sound". Giving both was tried, and undone: a doubt of over 1 s makes a wait unknown, so with answers 1.2 s slow no "open" or urgent "sound" was obeyed.

**Test.** `test_so_does_a_delay_that_every_request_has` is expected to fail.
