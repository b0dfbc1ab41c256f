# After an outage, only 100 commands were told their outcome

Found by the tester of the connectors. The bridge followed the newest 100, and only once the queue was taken. It now follows from the start, from the oldest command that may change, which the mark names. Tickets start anywhere at each boot,
so a first try that compared them was wrong. The cost: a restarted bridge repeats the answers from that command on; a reconnection repeats only what changed.

Test: in tests/e2e/test_bridge_faults.py, `test_every_change_that_the_bridge_missed_is_told_and_none_again_at_a_reconnection`.
