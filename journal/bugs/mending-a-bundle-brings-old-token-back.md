# Mending a bundle brought a leaked token back

Found by the tester of zones, names, proofs and the register. `install` did so in silence.

**Cause.** Damage to any file made it take the folder for empty.

**Fix.** Each file is read by itself. If `node.json` is damaged, the list of past tokens shows whose folder it is. A token that cannot be read is drawn anew.

**Cost.** After damage to a token's file, clients need the new token.

**Test.** `test_mending_a_bundle_brings_no_changed_token_back`.
