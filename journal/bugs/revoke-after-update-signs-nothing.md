# After `--update-register`, `revoke` took a replaced relay for revoked

Found by the tester of proofs and revocation. [This account](revoke-signs-nothing.md) has the cause, the fix and the test.
