# "open" to the zone "Level -1" opens "Level 1"

**Found by** the tester of the roster's fixes. A roster may no longer have such a zone, but a target may.

**Cause.** A name's dashes count as spaces.

**Fix.** The roster's rule, `minus_sign_fault`, now also refuses a target, a filter and a name to revoke.

**Test.** `test_a_minus_sign_in_a_target_is_not_dropped`.
