# `status --command` said no of a command that was delivered

**Found by** the tester of the clients: it ended with 1 at a console that no longer knew the ticket.

**Cause.** `unknown_ticket` took the default exit code.

**Fix.** It ends with 4, and points to the log.

**Test.** `test_a_ticket_that_the_console_does_not_know_is_not_decided`.
