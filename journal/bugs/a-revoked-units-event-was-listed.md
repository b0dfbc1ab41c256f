# A revoked unit's event was listed at every console

**Found by** the tester of the guards. A truck that had missed the revocation took the event, and drove back.

**Cause.** A reader checked only the console that had signed the bulletin.

**Fix.** A bulletin says how many admin records its signer knew. An event whose unit a later record voids counts only if it is surely older than that record. The truck drops it too when it learns of the record, and tells the older ones again.

**Cost.** A true event is dropped if its console restarted before it next saw the order work, and its unit was revoked meanwhile. Its age is then too uncertain.

**Tests.** `StolenSensor`.
