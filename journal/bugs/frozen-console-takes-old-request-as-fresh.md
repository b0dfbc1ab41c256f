# A request that reached a frozen console counted as new at the thaw

**Found by** the tester of the clients' record: 24 s after a submit with an expiry of 10 s, its target read an age of 2.4 s.

**Cause.** A request was dated when it was read.

**Fix.** The kernel says when a socket last got data (`TCP_INFO`), and that wait counts. Dating requests at the start of the stall would have expired fresh ones too.
After a stall, requests are gathered for 50 ms and submitted in the order of their arrival: open connections are read before new ones, so "open" could land behind a later urgent "close".

**Cost.** A request that waits outside the machine, at its client or a proxy, must still say so in `waited_s`.

**Test.** `test_requests_that_reach_a_frozen_console_keep_their_time_and_their_order`.
