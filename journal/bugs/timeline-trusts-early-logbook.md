# The timeline trusts a logbook that ends early

**Found by** the tester of the operator's tools. A later, failed "close" read "sent", with no gap.

**Cause.** `TimelineMerge::gaps` does not compare a sender's last index with its logbook's end.

**Fix.** Each command must be accounted for by a logbook of its sender that has the entry, its receipts, and notes from before it. That also finds a replacement's logbook, which had passed for the burnt console's.

**Test.** `test_the_timeline_names_a_gap_where_a_logbook_ends_early` and `test_the_timeline_names_a_gap_where_a_logbook_begins_late`.
