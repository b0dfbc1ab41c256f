# An older urgent command went whole before the log was read

- **Found by:** the tester of the clients' record.
- **How it showed:** A console came back 400 entries behind. Its "open" to a zone followed a long urgent "close", or its "close" was void at every gate.
- **Cause:** After 3 s it relied on a yielding mark. That voids all or nothing, and nothing if only some targets can check the later entry.
- **Fix:** It relies on the mark only if the later command has all its targets. Otherwise both wait for the log, which costs time. Within 15 s of an expiry the console still falls back on the mark, so the bug remains there for words other than "open" and "stop". Only an "open" or a "stop" lets the later one go first: when every command did, a "lamp on" cancelled a "close".
- **Test:** `Precedence.BehindALongLogTheLaterUrgentOneGoesFirstAndTheRestOfTheOlderFollows`.
