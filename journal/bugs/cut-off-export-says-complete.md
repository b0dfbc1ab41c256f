# An export at a cut-off console was "complete"

**Found by** the tester of the operator's tools. It lacked a delivered "close", and so did the timeline, with code 0.

**Cause.** It went by `caught_up`, which speaks only of the node's start.

**Fix.** A node that is cut off, or has been paused for 15 s, may lack the log's end too. Both then end with 4.

**Left.** It is complete until the node notices its cut, which takes a signed-off console a minute. No test shows that.

**Test.** `test_an_export_at_a_console_that_is_cut_off_is_not_called_complete`.
