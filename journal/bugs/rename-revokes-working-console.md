# Installing one console's bundle revoked another

Found by the tester of zones, names, proofs and the register. Its spare was still in the box.

**Cause.** A bundle that was written anew got all the open orders, and a console carries those at once.

**Fix.** It is dated before the open orders that it does not need itself. `provision` says which of the listed bundles are replacements'.

**Cost.** None.

**Test.** `test_a_console_that_is_written_anew_brings_no_order_against_another`.
