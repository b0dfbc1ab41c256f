# A "close" waited behind an expiry that its node could not judge

**Found by** the testers of the cursors and of the edges. After a power cut, a "close" with no expiry took 12.5 s instead of 5.3 s, because a repeat of it had one. At a node that was cut off, a "close" with an expiry of an hour waited until the cut healed.

**Cause.** The gate took its own 1 s timeout for an outage, which began its waits again. Nothing limited the doubt, and the gate waited even where both answers meant "close".

**Fix.** A doubt is no outage. A "close" that only doubted ones follow is obeyed, and those stay ahead of the cursor. A doubted "close" is obeyed if the gate's own clock shows that too little time has passed since an earlier entry of known age. After 60 s any other is reported "too old", like all whose expiry may have passed.

**Rejected.** Obeying every doubted "close" after 20 s would guess: the sender's time may be long up.

**Cost.** The doubt takes 1 s. A cut-off gate that has restarted, or whose log was quiet for longer than the expiry, fails such a "close", where waiting for the heal might have let it obey. A "close" with no expiry is not affected.

**Tests.** `test_a_close_waits_for_a_later_expiry_only_if_that_may_leave_the_gate_open` and the one after it.
