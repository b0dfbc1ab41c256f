# A repeated revoke hit the replacement

Found by the tester of proofs and revocation. `revoke` ended with 4, the relay was replaced, and the repeat revoked the new one.

**Cause.** Nothing recorded that a request was unfinished.

**Fix.** A note beside the register does, and a repeat resumes its order. In the register, a backup would bring it back and take a later theft for a repeat. If the id has had a new bundle since, nobody can tell which unit is meant, so the run finishes the old order and ends with 1.

**Cost.** A backup of the whole folder would hold the note too, so the note records the time of change of an empty file, which no copy keeps. In a copied folder a repeat costs a second order.

**Test.** `test_a_repeat_resumes_its_order_and_spares_a_replacement`, `test_revoking` in `test_interruptions.py`.
