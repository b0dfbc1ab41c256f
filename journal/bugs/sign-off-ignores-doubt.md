# `sign-off` leaves with a subject, just after a start

**Found by** the tester of the clients' record. The code was 0.

**Cause,** as read. `settle_subjects` turns the 503 into a doubt, which `may_leave` ignores.

**Fix.** It asks again before it parts, and signs on if it still cannot tell, unless `--keep` is given.

**Test.** `test_one_holder.py`.
