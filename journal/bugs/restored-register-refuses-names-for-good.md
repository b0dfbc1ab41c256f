# After a restored register, a console refused names for good

Found by the tester of zones, names, proofs and the register. A name had been given up after the backup, and no bundle that the register could write was late enough.

**Cause.** Revisions rose only for a change against this copy.

**Fix.** `--update-register` marks the register, and its next `--rename` raises both revisions. Letting a console trust its names whenever its roster is the later one was rejected: a copy's stale names would pass.

**Cost.** Every console is installed again after a restore.

**Test.** `test_a_restored_register_overtakes_the_revisions_that_it_never_knew`.
