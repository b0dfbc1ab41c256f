# A refused report made a jammed gate "closed"

**Found by** the tester of the clients.

**Cause.** The state was set before the report was judged.

**Fix.** Only a report that stands sets it.

**Test.** `test_a_refused_report_leaves_the_units_state`.
