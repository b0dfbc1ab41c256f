# The timeline has a passed-on command twice

**Found by** the tester of the operator's tools. One row was "unknown", and the code was 0.

**Cause,** as read. Notes carry no retry key, so `gather_notes` cannot match them to entries.

**Open.** No fix has been tried. `test_a_command_that_another_console_sent_is_in_the_timeline_once` is expected to fail.
