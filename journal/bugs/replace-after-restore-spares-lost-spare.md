# Replacing a console that a restored register took for revoked changed no key

A lead of the second tester of the operator's tools. A spare had been made after the backup, and was lost. The next had the same key of its own, and the mesh's key stayed, so the lost one could read on.

**Cause.** `--replace` voided no id that the register had as revoked.

**Fix.** A console's new bundle always voids its id. Doing so only for a copy was rejected, since a register forgets that it is one.

**Cost.** Replacing a revoked console changes the mesh's key a second time.

**Test.** `test_a_spare_that_a_restored_register_knows_nothing_of_is_shut_out_by_the_next`.
