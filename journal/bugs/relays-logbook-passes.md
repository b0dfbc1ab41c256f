# A relay's logbook passes for a console's

**Found by** the tester of the operator's tools. The id had once been a console.

**Cause,** as read. `read_logbook_head` does not check the role.

**Open.** No fix has been tried.
