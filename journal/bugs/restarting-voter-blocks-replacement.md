# A restarting voter hid the dead ones

**Found by** the tester of the order. With no console on, one voter restarted every 80 s, and four dead ones kept their seats.

**Cause.** Each view began the 100 s of silence again.

**Fix.** `Silence` times it across views.

**Test.** `OrderSeats.WithNoSourceAVoterThatRestartsDoesNotHideADeadOne`.
