# A restart let a timed "open" come late

**Found by** the tester of `act`'s rewrite and the tools' fixes. `act` restarted while an "open" waited for its start. The gate was then cut off, and opened after "close" had been accepted.

**Cause.** Whatever the log held at a restart counted as the position to restore, for good, and restoring needed no evidence.

**Fix.** A command that was still early after the restart is not restored. One that is restored waits until the order has passed its start.

**Test.** `Gate.ARestartBeforeAnOpensStartDoesNotLetItComeLate` and the next.
