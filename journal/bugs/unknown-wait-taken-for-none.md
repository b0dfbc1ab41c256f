# An unknown wait was taken for none

- **Found by:** the testers of the clients' record and of the core.
- **How it showed:** `waited_s=unknown` with an expiry read `live`. A broadcast that had waited through a restart read as given after a later installation.
- **Cause:** Readers took a missing bound on the wait for zero.
- **Fix:** Without a bound, an expiry is never `live`, and a broadcast may be older than any data folder. A broadcast with an expiry now carries its bound. An undated command to units still reads `after`: `act` reports no failure of one that may be older, so every undated MQTT command would lose that report.
- **Test:** `AgeGauge.ACommandThatNobodyCouldDateIsNotLive`, `FolderAge.ABroadcastOfUnknownWaitMayBeOlderThanAnyFolder`.
