# An undated "open" from a broker followed an urgent "close"

**Found by** a developer. The bridge's machine had restarted while the message waited.

**Cause.** With no mark of this boot the bridge gave it no place, and the console took it for the newer.

**Fix.** The bridge says that it may be of any age, so the order is in doubt, and an "open" or "stop" gives way.

**Test.** `test_an_undated_open_from_the_brokers_queue_follows_no_urgent_close`.
