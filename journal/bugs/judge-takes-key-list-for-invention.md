# The judge took a list of cancelled keys for an invented command

**Found by** the tester of the commands' fixes. In a scenario where an urgent command cancels over 64 others, `sim` and `check` called promise 1 broken. Such a run fails anyway, since cancelled commands count as undelivered.

**Cause.** The lists are entries that no scenario submitted, and a run's record could not mark an entry as the mesh's own.

**Fix.** An entry with an order's mark, which no client can submit, is `mesh` in `deliveries.csv`. The judge asks for no submission of it, and compares its digest between nodes. That also covers introductions and orders.
The judge used to compare only as many indexes as there were commands, so it would have missed a fork in the last ones. It now compares all.

**Cost.** A delivery in `trace.bin` has one more field, so a run on several machines must be merged by the release that played it.

**Tests.** `test_the_judge_takes_no_list_of_cancelled_keys_for_an_invented_command`, in the simulator and on real processes, and `Check.ComparesTheMeshsOwnEntriesBetweenNodes` with the one after it.
