# A plan's card vanished when it was called off

The tester of the page called a plan off while a newer test existed, and never saw "called off".

**Cause.** The page showed only the newest run, and those that could still be called off.

**Fix.** It also shows the runs that its last job's answer named, after a reload too.

**Tests.** `test_a_run_that_is_called_off_keeps_its_card_behind_a_newer_one`.
