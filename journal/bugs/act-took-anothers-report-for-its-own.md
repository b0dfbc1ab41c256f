# `act` took another reader's report for its own

**Found by** the tester of `act`'s rewrite and the tools' fixes. Another reader's "done" opened a gate ten minutes early, and made a siren skip "stop". Its "failed" silenced a siren.

**Cause.** The node keeps one report for the whole unit, and each look copied it.

**Fix.** A report counts only for what a starting `act` finds, or one that goes back in the log. "Done" never counts for a command that is still early, or for a safe event. So a siren that has lost its file may run "stop" again.

**Test.** `Gate.AnotherReadersReportBringsNoMoveForward` and `Event.HappensWhateverAnotherReaderReports`.
