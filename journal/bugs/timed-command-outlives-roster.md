# A timed command started after its console was revoked, or its unit retired

**Found by** the tester of the guards, and the tester of a crew's jobs. A thief's "open" moved the gate after `revoke`. A retired gate closed after its run had read `called off`.

**Cause.** `act` judged a waiting command only by the roster at its index.

**Fix.** It drops a waiting unsafe command whose console has been revoked since, and any waiting command once its own unit is retired. A console that is only replaced keeps its commands, so the swap of a burnt truck does not silence its evacuation.

**Test.** `WaitingCommand.*`.
