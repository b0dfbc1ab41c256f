# The timeline trusts a logbook that ends early

**Found by** the tester of the operator's tools. A later, failed "close" read "sent", with no gap.

**Cause,** as read. `TimelineMerge::gaps` does not compare a sender's last index with its logbook's end.

**Open.** No fix has been tried. `test_the_timeline_names_a_gap_where_a_logbook_ends_early` is expected to fail.
