# A bridged command got no last answer after its console was emptied

A tester's lead. The sender had heard `queued` or `pending`, and then nothing, while the bridge was `online` again.

**Cause.** The bridge passes on changes, and an emptied console has no such command to change.

**Fix.** The bridge remembers the last answer of each command until the broker has taken its fate. A new session asks for any that the console does not list. One that the console does not know is answered `in_doubt`, with the error `unknown_ticket`.

**Rejected.** Submitting it again as run out would give its true fate, but also make its key `unsent`, so that the documented retry would no longer send it.

**Left open.** A bridge that restarts too has forgotten it. A list in the cursor file would be written for every command, and after a kill could call a command `in_doubt` that was told `accepted`. An accepted command keeps that as its last answer, though its receipts are no longer followed.

**Test.** `test_a_command_that_an_emptied_console_has_forgotten_gets_a_last_answer`, whose second case is expected to fail.
