# A saved "close" waited for as long as the mesh was paused

**Found by** the tester of the actuators. A gate stayed open after a power cut in mid-move, or when it lost the mesh in a refill.

**Cause.** `act` read nothing until its node had caught up, and its 20 s did not run during a refill.

**Fix.** Commands are saved before they move, the inbox takes `stale=true`, and one timer runs throughout. Only an old command waits on, while the refill advances.

**Tests.** `Gate.ACloseThatAPowerCutEnded*`, `Gate.ACloseThatOnlyItsNode*`, `Gate.AnOldCloseWaitsForARefill*`.
