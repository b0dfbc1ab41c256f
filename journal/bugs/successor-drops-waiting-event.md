# A successor lost an event that waited at its unit

**Found by** the tester of the operator's tools. `install` said that nothing was lost.

**Cause.** It checked only the log, and moved the folder aside with the event.

**Fix.** It copies the waiting events into the new data folder. Moving them lost them if the successor was made again, as the tester of the fix found.

**Left.** If the unit changes its id, or its data folder is not beside its bundle, `install` has no folder for them. It then prints them, to be posted again, and that case of the test is expected to fail.

**Test.** `test_an_event_that_waits_at_a_unit_reaches_the_successors_console`.
