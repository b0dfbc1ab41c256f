# Two sides of a split met over an IP link with no alarm

**Found by** the tester of the connectors. Both consoles said "Delivering", with different commands at one index.

**Cause.** With no key in common there is no session, and only the radio had history calls.

**Fix.** A greeting says all that a history call does. It counts as one whenever no session comes of it, which includes two keys of one number. The rule moved from the daemon to `ip::hear_refused`, so the simulator runs it too.

**Test.** `SplitAtALink.TwoKeysOfOneNumberRaiseAnAlarm` and `AListenerThatTheOtherSideHasRevokedRaisesAnAlarm`. The second passed before, since the simulator lacked the daemon's rule.
