# A repeated revoke hit the replacement

Found by the tester of proofs and revocation. `revoke` ended with 4, the relay was replaced, and the repeat revoked the new one.

**Cause.** Nothing recorded that a request was unfinished.

**Fix.** A note beside the register does, and a repeat resumes its order. In the register, a backup would bring it back and take a later theft for a repeat. If the id has had a new bundle since, nobody can tell which unit is meant, so the run finishes the old order and ends with 1.

**Cost.** A copy of the whole folder, made while a revocation is unfinished and restored after that id was replaced, still takes the next `revoke` of it for a repeat.

**Test.** `test_a_repeat_resumes_its_order_and_spares_a_replacement`, `test_revoking` in `test_interruptions.py`.
