# A command by name applied to a retired unit whose name had passed on

- **Found by:** the tester of the commands.
- **How it showed:** A waiting "close gate-3" got 200, and no gate acted.
- **Cause:** A retirement takes no name away, so nothing overrode it.
- **Fix:** `RosterLog::may_have_heir` does. A retirement alone still overrides nothing, so that the command's other gates close.
- **Test:** `RosterMeaning`.
