# The example gate waited for an age that a "close" never uses, and opened late

Found by the checker of the record. It was a regression since 7038395.

A mesh that once had a power cut was split for 115 s and healed, and then a gate's link faded again. An urgent "close" with no expiry began 10 s after the node had it, at 10 gates of 10.
An "open" waited in the same place, and the gate did not look at the log again afterwards: 12 gates of 12 began to open 6 s after an urgent "close" was accepted.

**Cause.** `obey` read its command again without `stale`. A node holds such a read while it may soon have the entry's age, and the gate then acted on a choice that was as old.

**Fix.** Every wait is now in `settle_expiries`, for a second at a time, and only for what needs an age or an expiry. An "open" that has waited is left to the next step. The last look before a move never waits, and comes after the last request that may.

**Not enough.** Choosing anew alone would still open: on real processes the age came up to 3 s before the "close" that the node had missed. So an age that comes late also begins the gate's 5 s of settling again.

**On real processes,** with both gates beside each node: the old one closed 7 to 10 s after the node had the entry, and the new one after 5 s, as for any catch-up entry (6 nodes). The old one opened after the "close" was accepted at 7 nodes of 12, and the new one at none.

**Cost.** An "open" whose age comes late waits 5 s more, unless a live entry shows the log to be recent. A "close" with an expiry still waits for its age, if the gate's own clock cannot show it timely: a stale read may call it live on a view that nobody has confirmed.

**Tests.** `test_a_close_with_no_expiry_does_not_wait_for_its_age` and the four after it, in `tests/e2e/test_example_rules.py`.
