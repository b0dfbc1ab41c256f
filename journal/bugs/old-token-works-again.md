# An installation brought a leaked token back

Found by the tester of proofs and revocation. A token was changed on the unit, and its bundle installed again.

**Cause.** `install` copied the tokens too.

**Fix.** The unit keeps the hashes of its past tokens, and takes only one that it has never seen. Always keeping its own would ignore a token that was changed in the folder. With no list yet, it keeps its own unless the keys are new.

**Cost.** One more file in an installed bundle.

**Test.** `test_an_installation_never_brings_a_changed_token_back`.
