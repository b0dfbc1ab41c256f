# An interrupted `--replace` left an order that the register lacked

Found by the tester of zones, names, proofs and the register. It was a lead: a plain `provision` that followed listed the half-made bundle for installing.

**Cause.** Bundles are written before the register, and the next run trusted those in the folder.

**Fix.** The note of an unfinished run names the bundles that it wrote anew, and the next run writes them again from the register.

**Cost.** Those get new tokens once more.

**Test.** `test_a_replacement_that_was_never_saved_is_taken_back`.
