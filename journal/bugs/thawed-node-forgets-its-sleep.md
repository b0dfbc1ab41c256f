# A node that thawed under a new medium took its sleep for nothing

Found by the tester of the clients' record. It is the second cause in [new-medium-takes-stale-time.md](new-medium-takes-stale-time.md), which has the fix and the test.
