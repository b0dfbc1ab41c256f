# With no console on, a sound mesh reported a pause

**Found by** the tester of the order, on a field 15 hops long. Restarted relays also refused reads for up to 140 s.

**Cause.** With no source a pulse is no message, so the voters' answers rode on idle hellos, at up to 36 s a hop.

**Fix.** A node whose evidence is 60 s old asks for a pulse, and the answers get hellos of their own (`VoteNews`). The restarted relays of that run now answer after 9 to 12 s. The test's idle field, with no console on, sends 0.11 frames a node a second.

**Test.** `StatusStory.ALongFieldWithNoConsoleOnIsNotPausedAndARestartedRelayCatchesUp`.
