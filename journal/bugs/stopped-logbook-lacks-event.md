# A killed console's logbook lacks a saved event

**Found by** the tester of the operator's tools. The kill came within 2 s of the event and a sign-off.

**Cause,** as read. `saved_notes` adds the book's commands, but not the node's events.

**Open.** No fix has been tried.
