# The judge takes a list of cancelled keys for an invented command

**Found by** the tester of the commands' fixes. In a scenario where an urgent command cancels over 64 others, `sim` and `check` call promise 1 broken. Such a run fails anyway, since cancelled commands count as undelivered.

**Cause.** The lists are entries that no scenario submitted, and a run's record cannot mark an entry as the mesh's own.

**Open.** The cure is a mark in `deliveries.csv`, by which the judge still compares such entries between nodes. It was not built: the judge errs on the safe side, and no node is at fault.

**Test.** `test_the_judge_takes_no_list_of_cancelled_keys_for_an_invented_command`, expected to fail.
