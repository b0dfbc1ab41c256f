# The timeline missed a logbook's early end, and the end of a given-up history

**Found by** the tester of the operator's tools. It lacked a failed and an expired "close", with code 0. After a `go-on`, the longer history's last commands passed for the mesh's.

**Cause.** It saw an early end only by a later command of that console, and a fork only where both logs had an entry.

**Fix.** A running console's logbook has the time of its export, and a later entry shows that it ends early. Every entry after a fork says whose log has it.

**Tests.** `test_the_timeline_names_a_logbooks_early_end_though_its_console_has_logged_nothing_since` and `test_the_timeline_marks_all_of_a_longer_history…`.
