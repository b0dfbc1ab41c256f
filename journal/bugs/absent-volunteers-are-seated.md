# Volunteers that were off got seats

**Found by** the tester of the order. Four relays that had been off for a minute replaced voters, and one more loss stopped the order.

**Cause.** An offer stood for the whole view.

**Fix.** An offer answers one call, carries mesh time, and wins a seat only for 30 s. A stale one ends the view, so that it is made anew. Renewing offers was rejected: a stuck mesh would flood them all night.

**Test.** `OrderSeats.VolunteersThatWereSwitchedOffLongAgoGetNoSeat`.
