# A "close" expires while `act` is down

**Found by** the tester of the actuators.

**Cause.** Only `act` noted that a command had come in time.

**Fix.** The node [saves that](../own-commands.md) as it delivers the command.

**Test.** `Gate.ACloseThatReachedItsNodeInTime…` and `OwnCommandsStory.ANodeRemembers…`.
