# A passed "close" jumped an older "open" at the heir

- **Found by:** the tester of the clients' record.
- **How it showed:** Both applied, and the gate opened last.
- **Cause:** A passed command overtook only what it had overtaken at its first console.
- **Fix:** It also overtakes an "open" or a "stop" that the heir had taken before it was given. When it overtook any words, a passed "stop" cancelled the heir's "close".
- **Test:** `Precedence.APassedOneOvertakesWhatTheHeirTookBeforeItWasGiven`.
