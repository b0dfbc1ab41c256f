# An older urgent command lost targets to a newer one with no retry

**Found by** the soak, at seed 4203, behind a long backlog.

**Cause.** Its client told of a wait of 1 s, so it could not yield by the entries' times. It waited for the log, and let a newer one pass that was about to expire.

**Fix.** If it is dated within 2 s, it then keeps its turn, and yields to any such entry that was stamped since.

**Test.** `Precedence.AnOlderUrgentOneKeepsItsTurn…`.

**Open.** It still lets the newer pass after a longer or unknown wait, from before a restart, behind more than eight, or if it is an "open" or a "stop": `Precedence.OpenBugOrOfALongOne`. Otherwise the newer would expire, or an old retry could void it whole.
