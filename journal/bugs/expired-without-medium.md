# A live command read `expired` while the simulated medium was away

**Found by** the tester of the record, in 12 of 36 runs under faults.

**Cause.** A node takes its clock from the medium, so without one any expiry may have passed. Only followers waited for the time, and they were not asked again after their proofs had been checked.

**Fix.** Every read without `stale=true` waits at an entry whose expiry is in doubt, and that is judged last, as the line is written. An expiry that has passed by the stopped clock is told at once.

**Cost.** While the medium is away, a read that meets such an entry gets 503 `no_time` after 5 s, or is cut off if it has begun.

At first the refusal was `catching_up`, also in the 10 s after a power cut. The check of the record caught that: a node that has caught up must never say it again. A read now waits out a doubt that is sure to end.

**Tests.** `test_a_live_command_does_not_read_expired_while_the_medium_is_away` and `test_a_node_that_has_caught_up_after_a_power_cut_refuses_no_read`.
