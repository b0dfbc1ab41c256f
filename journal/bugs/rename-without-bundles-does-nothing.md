# A change passed over the bundles that it should have written

Found by the tester of the operator's tools. On a restored register, `--rename` listed nothing. An added relay was missing from `nodes` while it was dead.

**Cause.** Only names were patched, and only in bundles that were in the folder.

**Fix.** `BundleMaker` derives all that a bundle says from the register. Every bundle that differs is written and listed. A roster's revision follows the clock, so a restored register repeats none.

**Cost.** Consoles are installed again after each addition. A bundle that is written anew has new tokens.

**Test.** `test_adding_and_renaming` in `test_interruptions.py`, `test_a_restored_register_gives_out_no_revision_twice`.
