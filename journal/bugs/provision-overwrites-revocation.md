# provision overwrote a revocation

Found by the tester of proofs and revocation. Run side by side, both ended with 0, and the register lacked the order.

**Cause.** Nothing locked the register from reading to writing.

**Fix.** `RegisterLock` is the only writer. `revoke` lets go of it while it waits for the mesh, and follows orders that others sign meanwhile.

**Cost.** A command may wait a minute for another.

**Test.** `test_a_writer_waits_for_the_one_before_it_and_builds_on_its_register`.
