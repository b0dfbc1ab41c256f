# An undated "open" is never answered

**Found by** the tester of the clients' record. It came by MQTT with no expiry while the bridge was down, and stayed `delivered`.

**Cause.** `wait_query` gives it a wait of a year, so it reads as from before the installation.

**Fix.** `act` is silent only on commands that were stamped before the installation. No earlier unit can have had any other.

**Test.** `SwappedGate.AnswersACommandThatOnlyWaited…`.
