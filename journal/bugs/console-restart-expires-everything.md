# One console's restart made earlier commands read expired everywhere

**Found by** the tester of the last fixes, in a record of clients' requests. A console signed on, sent, and was restarted within a second. Relays that never stopped then read a command with an hour to live as `expired`.

**Cause.** A node booted with its newest saved stamp as mesh time, and a new console's stamps lead that by seconds. The mesh followed the leap, and every node took it for time having stood still.
Any voter that had saved such a stamp could do the same, and so could a console with a slow card.

**Fix.** Every batch of writes also saves mesh time, and a boot begins no later than that.

**Cost.** A record of about 10 bytes in each write. The first boot from an earlier release's folder still goes by its stamps.

**Test.** `AgeStory.AConsoleThatRestartsJustAfterItSignsOnExpiresNoEarlierCommand`.
