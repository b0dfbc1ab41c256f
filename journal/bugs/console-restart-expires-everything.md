# One console's restart makes earlier commands read expired everywhere (open)

**Found by** the tester of the last fixes, in a record of clients' requests. A console signed on, sent, and was restarted within a second. Relays that never stopped then read a command with an hour to live as `expired`.

**Cause,** from reading. A node boots with its newest saved stamp as mesh time, and a new console's stamps lead that by seconds. The mesh follows the leap, and every node takes a leap for time having stood still.

**Not fixed, and nothing has been tried yet.**

**Test.** `OpenBug.AConsoleThatRestartsJustAfterItSignsOnExpiresNoEarlierCommand`.
