# `new-incident` did not name a cut-off siren that then sounded

**Found by** the tester of a crew's jobs, and the second tester of the operator's tools. It took a call-off, a rename, a repeat of the tool, or a console that had started at the present.

**Cause.** It knew only each unit's last command, of the present incident, under its present name.

**Fix.** It calls the roll of every unit with a timed command in the last two incidents that is not surely a minute overdue, by the labels at that index. A console that lacks those entries calls the roll of all.

**Test.** `test_it_names_that_unit_after_a_call_off_a_rename_and_in_a_repeat`.
