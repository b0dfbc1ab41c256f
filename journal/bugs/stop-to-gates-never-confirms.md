# "stop" to a zone with no siren never confirmed

- **Found by:** the tester of the roster's fixes.
- **How it showed:** Every gate had reported done, and the zone's relays were still awaited.
- **Cause:** Relays stood by only beside a unit of the first action's kind, though "stop" is for gates too.
- **Fix:** They stand by beside any unit that the command is for.
- **Test:** `Bystanders.ACommandForBothKindsIsConfirmedInAZoneThatHasOne`.
