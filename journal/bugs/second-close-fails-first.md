# A second "close" made the first read `failed`

**Found by** the tester of the clients. The gate had a sensor and a slow motor.

**Cause.** The wait for the sensor gave way to any safe command.

**Fix.** Only an unsafe move's wait does.

**Test.** `Close.AwaitsItsSensorThoughAnotherCloseComes`.
