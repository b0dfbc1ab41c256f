# An urgent "open" cancelled a newer "close"

**Found by** the tester of the countermands. Release 3.0.0 did not have it.

**How it showed.** The bridge was down for 3 s. An operator gave an urgent "open", and dispatch then published an urgent "close" with the last clock reading. The gate stayed open. So it did when a cut-off console took an urgent "close", then the retry of an old urgent "open", and restarted.

**Cause.** The console took "may be older" for "is older". A client's wait is only an upper bound, and a restart loses the time at which a command was given.

**Fix.** Neither order can be proved, so the commands' words decide, as they do at a gate for a command of unknown age. In doubt a "close" or a "sound" stands, and an urgent "open" cancels nothing. Sparing every command would let an "open" from the broker follow an urgent "close" again. The cost is that a "close" which truly was older can follow the "open", as in 3.0.0.

**Test.** `tests/e2e/test_doubtful_order.py`.
