# A damaged cursor file stopped the bridge at every start

**Found by** the tester of the clients.

**Cause.** It was refused as a mistyped path.

**Fix.** A file that is blank, cut short, or beside its list of open commands counts as lost. Any other is still refused.

**Test.** `test_a_damaged_cursor_counts_as_lost`.

**What the tester of the fix found.** The broker then vouched for its own queue, and a refused "open" came back. After damage, what waits there counts as too old.
