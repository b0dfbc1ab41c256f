# `revoke` ran for far longer than its `--timeout`

**Found by** the tester of the record, as a lead: `revoke --timeout 100` was still running after 190 s, on 134 nodes.

**Cause.** Each of its five steps had the whole timeout, and the census five times that. `go-on` had two such steps.

**Fix.** All waits of one run share one timeout.

**Cost.** The default for `revoke` is 600 s instead of 120, so that a large mesh's census fits. A script that gives a short timeout on such a mesh now ends with 4, and is told to give a longer one.

**Test.** `test_the_census_gets_only_what_is_left_of_the_timeout`.
