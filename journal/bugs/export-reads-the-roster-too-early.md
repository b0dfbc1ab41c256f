# An export at a console that had just started used an old roster

- **Found by:** the tester of the operator's tools.
- **How it showed:** A map had a gate under its old name, 4 km off.
- **Cause:** It read the roster before it waited for the log.
- **Fix:** It waits first.
- **Test:** `test_roster_past.py`.
