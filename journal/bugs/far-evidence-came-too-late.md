# A far console's accepted command was lost

**Found by** a story on lines of 80 to 150 hops. A power cut took a command from every card but its console's, which was back after 10 s. The voters went on without it. A line of 60 hops passed.

**Cause.** The testimony came in time, but the console had already delivered the command, so it travelled as a checkpoint, at 3 s a hop. The voters gave up after 90 s.

**Fix.** Every wait for evidence grows with [the measured width](../width.md). A node that does not know the width assumes that all nodes stand in one line.

**Tests.** `WidthStory.AFarConsolesEvidenceComesInTime` and `AFarConsolesEvidenceComesInTimeBeforeTheWidthIsKnown`.
