# The gate ignored a "close" that ended in a newline

**Found by** the tester of the connectors. It obeyed the older "open", and the "close" got no report.

**Cause.** It read the escaped `text`, and passed over whatever it did not understand.

**Fix.** It reads the payload. A command that it does not understand bars an earlier "open". My first version let it bar a "close" too, and the tester of the fixes showed "evacuate north" keeping a gate open (`test_a_command_that_is_not_understood_bars_an_open_but_no_close`). Each command gets a report: `not understood`, `superseded` or `not authenticated`. Only the newest 64 are answered, and 15 with reasons: 256 reasons held a live "done" up for 30 s. The cost: a flood for each such reason, and no second program can report at that node.

**Test.** `test_every_command_is_answered_and_only_the_newest_is_obeyed`.
