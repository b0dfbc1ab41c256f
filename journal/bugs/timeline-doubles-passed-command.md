# The timeline has a passed-on command twice

**Found by** the tester of the operator's tools. One row was "unknown", and the code was 0.

**Cause.** Notes carry no retry key, so `gather_notes` cannot match them to entries.

**Fix.** A note has the hash of its try. The timeline looks for each unsettled one in the logs before it writes a row. Notes of release 3.0.0 have none, and a logbook that is read from a pipe cannot be searched first.

**Test.** `test_a_command_that_another_console_sent_is_there_once`.
