# `before_installation` was false while the radio did not answer

**Found by** the tester of the clients' record: an old unit's command read true, and then false.

**Cause.** The host gave a default freshness, and the default was false. A stopped node's log had the same.

**Fix.** The default is true, and both now give the real value, which needs no clock.

**Test.** `test_an_old_units_command_stays_marked_while_the_radio_does_not_answer`.
