# A damaged cursor file stopped the bridge at every start

**Found by** the tester of the clients.

**Cause.** It was refused as a mistyped path.

**Fix.** A file that is blank, cut short, or beside its list of open commands counts as lost. Any other is still refused.

**Test.** `test_a_damaged_cursor_counts_as_lost`.
