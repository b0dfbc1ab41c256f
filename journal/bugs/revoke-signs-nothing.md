# revoke signed nothing on a restored register

Found by the tester of proofs and revocation. A relay was revoked, replaced and stolen. On a backup from before the replacement, `revoke` ended with 0 and the relay read on.

**Cause.** `order_change` passed over ids that the register took for revoked. No order shows a relay's replacement.

**Fix.** A named id is always voided. Pages also wrap the key for the next bundle of an id that was revoked earlier, or such a backup would leave the replacement deaf.

**Cost.** Revoking an id twice changes the key twice. Each revoked id keeps its 26 bytes in the pages.

**Test.** `Orders.AnIdThatIsRevokedAlreadyIsVoidedAgain`, and `test_a_backup_that_misses_a_replacement_still_revokes_it` in `test_register.py`.
