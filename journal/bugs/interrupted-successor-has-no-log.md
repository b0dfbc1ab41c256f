# An interrupted `successor` left no log

Found by the tester of the operator's tools. [This account](interrupted-provision-drops-zones.md) has the cause, the fix and the test.
