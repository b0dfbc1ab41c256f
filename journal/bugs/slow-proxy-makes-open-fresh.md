# Behind a proxy that is always slow, the bridge's expired "open" was fresh

**Found by** the tester of the fix for a stalled proxy.

**Cause.** The bridge dated a request by the most that the node's clock could read. A delay that every request has is part of that bound, so the node saw none. The least reading had been tried before, and made an urgent "stop" older than a "sound".

**Fix.** It gives both. The latest decides a command's place among the others, and the earliest its age.

**Cost.** Nothing tells slow requests from slow answers, so either can expire an "open".

**Tests.** `test_so_does_a_delay_that_every_request_has` and `FarClock.*`.
