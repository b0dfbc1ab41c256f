# A zone's urgent "sound" cancelled its gates' "close"

**Found by** the tester of the clients' record. The gates stayed open.

**Cause.** It took every member.

**Fix.** It leaves the units that it is not for to a command that is for them.

**Test.** `test_a_zones_urgent_sound_leaves_its_gates_their_close`.
