# After a wipe, a retry with another condition made a second command

Found by the tester of the clients' record: the target read the command twice.
[key-reused-after-new-disk.md](key-reused-after-new-disk.md) has the cause, the fix and the test.
