# A condition named an index of a history that was given up

**Found by** the fixer of `go-on`, by reading. A client reads entry 12 on the lost side, and sends "if quiet since 12" to the mesh that went on. Commands before the new entry 12, which it never saw, do not override it.

**Fix.** `if_quiet_hash` gives that entry's hash, and the console checks it as it does [a cursor's](cursor-outlives-given-up-history.md). The page and `handoff.py` send it, and `send` takes it.

**Left.** With an index alone, the request is byte for byte that of a client which read the new entry 12. So no console can refuse the one and take the other.

**Tests.** `test_a_condition_is_taken_only_with_the_hash…`. Expected to fail: `test_a_condition_that_gives_only_an_index…`.
