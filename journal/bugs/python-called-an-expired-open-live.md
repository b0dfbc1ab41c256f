# The Python client handed over an expired "open" as `live`

**Found by** the tester of the clients. A program followed its inbox, and a move took 25 s.

**Cause.** A line tells its age as of when the node wrote it, and then waits in the socket.

**Fix.** The client reads a line again if it may have waited over 0.5 s, and adds whatever wait is left to its age. The manual tells other programs to do so.

**Cost.** A follower makes one more request for an entry that comes after a quiet spell.

**Tests.** `test_a_follower_that_was_busy_gets_no_expired_entry_as_live`.
