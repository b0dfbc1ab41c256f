# A siren said "too late" before its time

**Found by** the tester of the clients, with an expiry shorter than the sequence.

**Cause.** It judged the expiry anew at each poll.

**Fix.** It saves that the command came in time.

**Test.** `test_a_sequence_may_outlast_its_expiry`.
