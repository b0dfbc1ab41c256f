# --update-register dropped a revocation

Found by the tester of proofs and revocation. After the update, `revoke` ended with 0 and left the thief in.

**Cause.** `restore_orders` threw away the orders that the mesh had not taken.

**Fix.** It voids their ids again, and says that they are still in. A console that only such an order named leaves the register, so `provision` adds it again.

**Cost.** None.

**Test.** `Orders.ARestoredRegisterRevokesAgainWhatTheMeshNeverTook`, `test_the_recipe_on_an_old_copy_ends_well_only_once_the_thief_is_out`.
