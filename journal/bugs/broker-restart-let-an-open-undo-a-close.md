# After a broker's restart, an older "open" undid a confirmed "close"

**Found by** the tester of the clients. Two dispatchers held their messages through the outage, and the second reconnected first. The gate ended open in 7 of 10 restarts.

**Cause.** Both had copied the same last `clock`, so both passed for prompt, and the broker's order decided.

**Fix.** A message that is dated before the bridge last missed the broker has no place in that order, unless `after_clock_s` times it.

**Cost.** Without `after_clock_s` such messages are in doubt, so the second in the log loses, and is told.

**Tests.** `BrokerOrder`.
