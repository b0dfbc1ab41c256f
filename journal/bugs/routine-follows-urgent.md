# "open" to a zone followed an urgent "close" to a new member

**Found by** the tester of the clients: a gate had joined a zone, and the console still had its old roster.

**Cause.** The console compared the members that it knew, but each unit judges its own membership.

**Fix.** An urgent command's targets are left out of every older command to a zone, member or not. An urgent command to a zone cannot be written into an older one like that.
So at an outdated console it lets older commands with targets go first. Cancelling them all would have kept it quick, but drops commands to other zones.
What was passed before the console heard that it is outdated is cancelled.

**Cost.** Two bytes for each unit left out. At an outdated console an urgent command to a zone waits for the queue, [within a bound](urgent-close-expires-behind-routine.md).

**A console that has not heard of the roster** cannot know whom it passes: the new member may be cut off. Letting all older commands go first would end urgency for zones.
So a command that was passed carries the codes of those zones, and a target that is in one reads it as `overridden`. That costs such a command 2 bytes a zone and about 4 more. Its sender sees `delivered`, and never `done`.

**Test.** `Zone.AnUrgentCommandsTargetIsLeftOutThoughTheRosterDoesNotHaveItInTheZone` and the two after it, `Zone.ACommandNamesEveryZoneWhoseUrgentCommandPassedIt`, `ZoneStory.NothingOlderFollowsAnUrgentOneAtAMemberOfARosterThatTheConsoleHasNotHeardOf`.
