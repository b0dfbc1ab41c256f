# A follower at a restarted node was told that a live command had expired

**Found by** the tester of the clients' record, with an expiry of a year.

**Cause.** The node had the entry before it trusted its time, so the expiry "may have" passed. A follower is told only once.

**Fix.** A follower waits at an entry with an expiry until the node has the time, and so does any read before the node has caught up. The same holds while a simulated medium's clock stands.

**Cost.** At a node that has heard no running mesh since it started, a follower gets no further without `stale=true`.

**Test.** `test_a_follower_is_not_told_that_a_command_has_expired_while_its_node_lacks_the_time`.
