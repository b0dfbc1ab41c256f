# A relay's logbook passes for a console's

**Found by** the tester of the operator's tools. The id had once been a console.

**Cause.** `read_logbook_head` does not check the role.

**Fix.** A logbook accounts for no command from before its first note of a start, and a relay's has none.

**Test.** `test_a_logbook_with_no_notes_does_not_pass_for_its_consoles`.
