# A restarted gate acted on an old view of the log

**Found by** the tester of the clients. It read 60,000 entries again, and opened seconds after its node had the urgent "close".

**Cause.** The cursor was never saved past others' entries, and one long read ends where the log did when it began.

**Fix.** It reads in pages until one is short, reads its command again for the present age, and saves its cursor every 256 entries.

**Test.** `test_a_gate_heeds_what_came_during_a_long_read_and_does_not_read_it_all_again`.
