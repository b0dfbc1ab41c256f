# A repeated `revoke --new-key` signed a second order

Found by the tester of proofs and revocation. [This account](repeated-revoke-hits-replacement.md) has the cause, the fix and the test.
