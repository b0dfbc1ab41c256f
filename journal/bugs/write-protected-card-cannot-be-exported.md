# A write-protected card could not be exported

**Found by** the tester of the operator's tools. `log export` and `successor` called such a folder damaged, even after a clean stop, and advised starting its node. A worn card turns read-only just when its log is wanted.

**Cause.** The store gave up on a database that it could not open for writing.

**Fix.** It reads the database, and any write-ahead log, on a connection that keeps the log's index in memory and takes no lock. The folder's own lock keeps other processes out. A node on such a card starts with its log, as on a full one.

**Test.** `StoreTest.ReadsAWriteProtectedCardAndLeavesItAsItWas`.

## If root owns the folder

Found by the second breaker of the tools. The export ended with "cannot hand over", since the tool took root's files for an interrupted run's. On a read-only file system it now hands nothing over.

**Test.** `test_a_write_protected_folder_that_root_owns_is_exported`.
