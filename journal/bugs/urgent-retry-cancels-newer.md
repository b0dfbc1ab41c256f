# The retry of a delivered urgent command cancelled a newer one

**Found by** the tester of the clients: at a wiped console, the gate never got the later "open".

**Cause.** An urgent command cancelled on arrival, before the search for its key.

**Fix.** It holds the older commands for its targets, and cancels them once it proves new, even if it has expired by then.

**Cost.** At a console that is not admitted, an urgent command with a key and no `first_try` leaves the older ones `queued` until the admission.

**Test.** `Retry.AnUrgentRetryOvertakesOnlyIfItProvesNew`.
