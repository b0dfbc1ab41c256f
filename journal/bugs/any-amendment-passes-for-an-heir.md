# A "close" was overridden though no name had moved

- **Found by:** the tester of the roster's fixes, before any release.
- **How it showed:** "close gate-4,gate-5" waited at a cut-off console. Gate 4 was retired, and a siren changed zone. Gate 5 read it as overridden.
- **Cause:** Relays lack a retired unit's founding name, so any amendment counted as giving it away.
- **Fix:** A retirement states the name.
- **Test:** `RosterMeaning.ARetirementTellsRelaysWhichNameMayPassOn`, `test_roster_past.py`.
