# An "open" went out after its zone's urgent "close" had expired

**Found by** the tester of the commands' fixes, as a lead. A test of the queue showed it.

**Cause.** An outdated console takes no unit away for a zone's command, and only an urgent command that was stamped left its mark on older ones. A console with a roster that it did not know to be old had the same gap.

**Fix.** An urgent command to a zone marks every older one as soon as it stands, whether or not it goes out. Each target judges by its own bundle.

**Cost.** Two bytes for each such zone. An older command that goes first at an outdated console is now `overridden` at that zone's members too.

**Test.** `Zone.AnUrgentOneThatExpiresInACutStillCountsAtAnyMemberOfItsZone`.
