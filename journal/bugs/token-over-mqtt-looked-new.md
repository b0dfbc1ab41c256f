# A retry under a token looked new over MQTT

**Found by** the tester of the clients. An "open" from `send` was retried through the bridge with the newest `clock`, and opened a gate that had been closed since.

**Cause.** The bridge dated every message by its `clock`, and put the broker in the place of the token's giver.

**Fix.** Only its giver can date a token, so the bridge gives it no start.

**Tests.** `BrokerOrder.ATokenHasNeitherAStartNorAPlace`.
