# A lagging console's logbook is called complete

**Found by** the tester of the operator's tools. It was exported before the console had caught up.

**Cause,** as read. `LogExport::add_all` reads it as stale.

**Open.** No fix has been tried. `test_the_logbook_of_a_console_that_has_not_caught_up_is_not_called_complete` is expected to fail.
