# `sign-off` leaves with a subject, just after a start

**Found by** the tester of the clients' record. The code was 0.

**Cause,** as read. `settle_subjects` turns the 503 into a doubt, which `may_leave` ignores.

**Open.** No fix has been tried. `test_sign_off_does_not_go_ahead_while_it_cannot_tell_its_subjects` is expected to fail.
