# A lagging console's logbook is called complete

**Found by** the tester of the operator's tools. It was exported before the console had caught up.

**Cause.** `LogExport::add_all` reads it as stale.

**Fix.** The export of a running node that has not caught up ends with 4, and its logbook says so. A timeline of only such logbooks names the gap.

**Test.** `test_the_logbook_of_a_console_that_has_not_caught_up_is_not_called_complete`.
