# `sign-off --pass-to` leaves a "close" behind a countermanded "open"

**Found by** the tester of the urgent commands' last fixes. The "close" was for another gate, and expired.

**Cause.** Passing on stops at any failed offer. Since passed keys keep their dates, the heir rightly fails that "open". Before, it opened the gate, which was worse.

**Open.** Going on past an offer whose receipts are all `cancelled` was tried, and did not cure it. No test shows it.
