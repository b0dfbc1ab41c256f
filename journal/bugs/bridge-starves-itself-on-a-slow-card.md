# Sixty commands at once on a slow card cost the bridge its connections

A tester's lead. With syncs of 0.5 s the bridge went `offline` after 25 commands, on "no answer: end of stream" from its node. With 1.5 s the broker dropped it.

**Cause.** A submit blocks the bridge's one loop. libmosquitto reads as many packets in a call as it has requests open, and the answers to the bridge's marks stood behind the queue of commands. So each turn of the loop took more commands than the last, until a connection to the node had been silent for 10 s, or one to the broker for 22 s.

**Fix.** One message in a turn. The library has no option for that, but stops reading when `errno` is `EAGAIN`, which the callback now sets. A read that brings something is followed by another, for what TLS holds.

That alone held with syncs of 1 s. With 1.5 s a submit took 9 s, and the node still hung up on a request that two of them had held back. A request for the status or the log that gets no answer is now made again, and an answered submit counts as a sign of life.

**Rejected.** Sending fewer marks makes waiting commands count as older, and each refusal needs its mark. Submitting without blocking does not help while the library acknowledges all that it has read at once.

**Cost.** A turn more for each message. Behind a tunnel that accepts connections for a dead node, `offline` may take the 10 s of a frozen one. A library that stopped heeding `errno` would bring the fault back, and fail the test.

**Tests.** `test_a_queue_of_commands_to_a_slow_node_holds_up_nothing_else` and the one after it.
