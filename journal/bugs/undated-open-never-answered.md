# An undated "open" is never answered

**Found by** the tester of the clients' record. It came by MQTT with no expiry while the bridge was down, and stayed `delivered`.

**Cause,** as read. `wait_query` gives it a wait of a year, so it reads as from before the installation.

**Open.** No fix has been tried.
