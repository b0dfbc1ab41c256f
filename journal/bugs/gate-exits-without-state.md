# The gate's controller ended at every start

**Found by** the tester of the connectors, after its state file was removed.

**Cause.** It took 409 `already_reported` for another mesh, and had saved the report that drew it.

**Fix.** A refused report never ends it or holds up a command. Only a read of another mesh's log does.

**Test.** `test_without_its_state_it_outlives_a_report_that_contradicts_its_earlier_one`.
