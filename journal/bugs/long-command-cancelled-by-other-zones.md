# Urgent commands to other zones cancelled a long command

**Found by** the tester of the commands' fixes. It came with [an earlier fix](routine-follows-urgent.md).

**Cause.** A waiting command names each zone whose urgent command has passed it, and one of 1,024 bytes had room for only a few.

**Fix.** A message may take seven frames, and the last two are for such marks alone. So any command can name 220 zones, and is cancelled only past that.
Fewer marks would let it follow an urgent command at a unit that has moved unknown to the console. Sending it first would hold the urgent one up behind a backlog.

**Cost.** Up to two more frames, for such a command only.

**Tests.** `Zone.UrgentCommandsToOtherZonesDoNotCancelALongOne`, `ZoneStory.TheLongestCommandWithAllItsMarksIsDeliveredAndRefilled`.
