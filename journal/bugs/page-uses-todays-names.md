# After a rename, the page put an event and a "close" at the wrong gate

**Found by** the fourth tester of the operator's tools, when two units traded names.

**Cause.** The page looked each id up in the present roster.

**Fix.** It shows the name that the event or the receipt has.

**Test.** `test_an_event_and_a_command_keep_their_units_name_on_the_page`.

**Open.** An entry of another console has no receipts here, and the API gives no other names of its time. `test_so_does_another_consoles_command` shows that.
