# A second successor lost accepted commands

**Found by** the tester of the operator's tools. A successor was made again from a shorter log, and every `install` ended with 0.

**Cause.** The first installation had set the longer log aside, where the second did not look.

**Fix.** `install` checks the folders that it has set aside too.

**Test.** `test_a_successor_is_not_installed_on_a_unit_whose_longer_log_was_set_aside_for_an_earlier_one`.
