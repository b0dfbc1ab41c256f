# An older "open" reaches a gate that has joined its zone

**Found by** the tester of the clients' record. It followed an urgent "close" to that gate.

**Cause,** as read. The console goes by the zone's former members. So an urgent one does not wait for the log, and an ended one is named only among the newest 16.

**Fix.** An urgent "open" waits for the log if it or a later urgent command has a zone. Ended commands to zones are all named.

**Test.** `Precedence.AnUrgentOpenToAZone…` and `Precedence.AnEndedCommandToAZone…`.
