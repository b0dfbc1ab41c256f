# A command that became unsent at a boot raised no alert

**Found by** the tester of the connectors.

**Cause.** `increase` misses a counter that is first seen above 0.

**Fix.** The three rules on commands also fire for a counter above 0 that had no sample five minutes before.

**Test.** `test_an_expired_and_a_failed_command_raise_their_alerts`.
