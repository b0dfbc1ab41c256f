# "open" to the zone "Level -1" opens "Level 1"

**Found by** the tester of the roster's fixes. A roster may no longer have such a zone, but a target may.

**Cause,** as read. A name's dashes count as spaces.

**Open.** No fix has been tried. `test_a_target_keeps_its_minus_sign` is expected to fail.
