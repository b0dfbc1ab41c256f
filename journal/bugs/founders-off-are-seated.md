# Founders that were off got seats

**Found by** the tester of the order. Six founders were checked in the yard and switched off. View 1 seated them, and the mesh never began.

**Cause.** Promises of any age counted, and won seats.

**Fix.** Only the [second round](flicker-after-power-cut-loses-accepted.md) counts. Founding takes one round more.

**Test.** `OrderSeats.FoundersThatWereOnAndAreOffAgainGetNoSeat`.
