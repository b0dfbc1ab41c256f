# A second `sign-off` hid the command that was dropped since the first

**Found by** the tester of the operator's tools. The first run ended with 4, a "close" expired, and the second ended with 0. Neither named it.

**Cause.** Each run took its own stock of what had been given up before it, though the console had been signing off since the first.

**Fix.** The console takes stock once, when it begins to sign off (`OpenAtSignOff`), and its status has `dropped_in_sign_off`. A run that ends with 4 lists what is still open. A run whose console restarts or signs on meanwhile says so: before, a console that was not yet admitted again passed for signed off.

**Test.** `test_a_second_sign_off_names_the_command_that_was_dropped_since_the_first`, `test_a_sign_off_that_is_undone_meanwhile_says_so`.
