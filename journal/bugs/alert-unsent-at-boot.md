# A command that became unsent at a boot raised no alert

**Found by** the tester of the connectors.

**Cause.** `increase` misses a counter that is first seen above 0.

**Fix.** The three rules on commands also fire for a counter above 0 that had no sample five minutes before.

**Test.** `test_an_expired_and_a_failed_command_raise_their_alerts`.

## After a quick restart

A lead of the testers', shown with `promtool`. A counter that was back at its old value by the next sample showed no change. The node now gives `uptime_seconds`, and the rules fire for any count in its first five minutes. The same test has that case.
