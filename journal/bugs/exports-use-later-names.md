# Exports and events had later names and places

- **Found by:** the tester of the operator's tools, for the timeline; the reader of the causes, for the rest.
- **How it showed:** An "open" to east-gate had the target "school-gate". Maps, consoles' names and events moved likewise.
- **Cause:** Each read the present roster.
- **Fix:** They read `FormerLabels` at the entry's index. A logbook carries them, and an event is saved with the index at which its console heard it.
- **Test:** `test_roster_past.py`.
