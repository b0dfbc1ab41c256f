# An old `new-incident --after N` said that it had begun one

**Found by** the tester of a crew's jobs. It dropped nothing.

**Cause.** Any incident after N counted as this one.

**Fix.** If that incident has had a command, it shows the preview and ends with 1.

**Test.** `test_an_old_line_does_not_pass_for_a_new_incident`.
