# The gate held a live "close" behind another console's late broadcasts

Found by the tester of the clients. A console returned from a cut of 15 s and drained its queue. Those broadcasts read `catch_up`, since they had waited at their console.
An urgent "close" came live among them. The gate stayed open for the whole drain, and for good if the "close" had an expiry.

The gate asked whether the log's last entry was live, whoever had sent it. Its limit of 20 s began again with each further "close", and did not run for one that had expired.

It now acts once any entry from its command on is live: the log is in the order of its stamps, so all that follows is as recent. The limit runs from the first "close" that is held.

Tests, in `tests/e2e/test_example_rules.py`: `test_broadcasts_that_waited_at_their_console_do_not_hold_up_a_command` and `test_a_close_that_is_repeated_or_expires_waits_no_longer`.
