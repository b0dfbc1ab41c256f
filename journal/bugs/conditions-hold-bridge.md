# Refused conditions held an urgent "close" until it expired

**Found by** the tester of the core. Seven MQTT commands before it had conditions past the log.

**Cause.** The bridge submits one message at a time, and the console awaited each index for 5 s.

**Fix.** After one such wait, the bridge refuses the same for 10 s by itself. To submit in parallel would lose the order of messages and of their acknowledgements.

**Cost.** An urgent command can still wait 5 s. A condition that is only just ahead of the log is refused in those 10 s.

**Test.** `test_conditions_past_the_log_do_not_add_up_their_waits`.
