# A killed console's logbook lacks a saved event

**Found by** the tester of the operator's tools. The kill came within 2 s of the event and a sign-off.

**Cause.** `saved_notes` adds the book's commands, but not the node's events.

**Fix.** The export adds the saved events after the notebook's last.

**Test.** `test_the_logbook_of_a_killed_console_has_each_event_that_it_saved`.
