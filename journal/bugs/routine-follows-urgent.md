# "open" to a zone followed an urgent "close" to a new member

**Found by** the tester of the clients: a gate had joined a zone, and the console still had its old roster.

**Cause.** The console compared the members that it knew, but each unit judges its own membership.

**Fix.** An urgent command's targets are left out of every older command to a zone, member or not. An urgent command to a zone cannot be written into an older one like that.
So at an outdated console it lets older commands with targets go first. Cancelling them all would have kept it quick, but drops commands to other zones.
What was passed before the console heard that it is outdated is cancelled.

**Cost.** Two bytes for each unit left out. At an outdated console an urgent command to a zone waits for the queue, [within a bound](urgent-close-expires-behind-routine.md). A console that has not heard of a later roster can still pass a command to a zone's new member.

**Test.** `Zone.AnUrgentCommandsTargetIsLeftOutThoughTheRosterDoesNotHaveItInTheZone` and the two after it.
