# A console was admitted after it had signed off

**Found by** the tester of the core. It was off by then, and the other console's commands waited 3.5 s.

**Cause.** Its request to join stayed on air, and `sign-off` saw only that it was no source yet.

**Fix.** It withdraws the request, and counts as a source for 5 s more, in case a plan is under way. If that admits it, it leaves by a plan of its own.

A first form also let that console count as a source for its own health, and so pass for caught up. The fault search showed it in 8 seeds of 1,000.

**Cost.** Such a sign-off takes 5 s. A plan that takes longer to arrive can still cause one stall.

**Test.** `OrderSeats.AConsoleThatSignsOffWhileItAsks…`.
