# One topic confirmed, and vouched, for another

**Found by** the tester of the actuators, and that of the clients' leads. "stop" was confirmed though the pump failed. The table showed "gate close" as the gate opened, and a dropped topic's position for ever.

**Cause.** The first report stood, and another topic's file was trusted at any age.

**Fix.** "Done" waits for each topic that claims the command. A position is unknown in a move, after a failed save, or from another boot.

**Tests.** `TwoTopics.*`, `StateFolder.*`.
