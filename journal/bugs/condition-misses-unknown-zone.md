# A condition missed a zone that its target had left

- **Found by:** the tester of the operator's tools.
- **How it showed:** After an upgrade, or in a successor from a relay's log, a conditional "open" applied despite a later "close" to the gate's former zone.
- **Cause:** The console listed the zones that it knew, also for a time of which it knew nothing.
- **Fix:** It refuses a condition that starts before its targets' zones are known, and names the first index that it takes.
- **Test:** `Horizon.AConditionCannotStartBeforeItsTargetsZonesAreKnown`.
