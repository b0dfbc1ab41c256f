# A stalled proxy makes a dated "open" fresh

**Found by** the tester of the clients. It stood between a bridge and its console. An expiry of 10 s opened the gate after 40 s.

**Cause,** as read. `wait_query` turns the date into a relative wait before the request travels.

**Open.** No fix has been tried.
