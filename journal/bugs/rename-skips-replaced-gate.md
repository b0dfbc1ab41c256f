# `--rename` passed over a gate that was replaced after the backup

Found by the tester of zones, names, proofs and the register. The gate moved to a zone in the console's bundle only, and ignored that zone.

**Cause.** No order shows a relay's new bundle, so the restored register took the id for revoked.

**Fix.** `--update-register` notes the revoked relays that may have been replaced. Their bundles are written when they change, with the id's next keys, and so is any in the folder that has those.

**Cost.** After a restore, `provision` may list a bundle for an id that nobody uses.

**Test.** `test_a_relay_that_was_replaced_after_the_backup_gets_its_new_zone`.
