# An interrupted `--rename` did not list its bundles

Found by the tester of the operator's tools. [This account](interrupted-provision-drops-zones.md) has the cause, the fix and the test.
