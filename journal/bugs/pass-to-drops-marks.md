# `--pass-to` lost the countermand of a command that was retried already

- **Found by:** the tester of the clients' record.
- **How it showed:** A retry of the cancelled "open" at the heir opened the gate.
- **Cause:** The heir answered the passed command as a repeat, and dropped its marks.
- **Fix:** It adopts them, and logs them alone if it must.
- **Test:** `Precedence.APassedOneKeepsItsCountermandThoughItWasRetriedThereBefore`.
