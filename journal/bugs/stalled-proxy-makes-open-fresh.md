# A stalled proxy makes a dated "open" fresh

**Found by** the tester of the clients. It stood between a bridge and its console. An expiry of 10 s opened the gate after 40 s.

**Cause.** `wait_query` turns the date into a relative wait before the request travels.

**Fix.** Each answer of a node has a reading of its clock, in the header `Emberline-Clock`. The bridge counts on from the best reading, and dates each submit by it. A node that gets the request over a second later counts from that date. It hangs up on a date from another boot.

**Not chosen.** `Expect: 100-continue` needs no clock, but a buffering proxy answers it itself.

**What is left.** Other clients make one request, so they have no reading. Their commands count from their arrival.

**Test.** `test_a_stall_on_the_way_to_the_console_counts_as_a_wait`.

**What the tester of the fix found.** The bridge gave the earliest date, so slow answers made an urgent "stop" older than a "sound". It gives the latest.
