# A receipt said `cancelled` where no urgent command reached

- **Found by:** the audit.
- **How it showed:** A command to two units was left over a restart, and an urgent one to one of them named it.
- **Cause:** `settle_by` withdrew all its targets.
- **Fix:** It marks the units that the logged countermands reach.
- **Test:** `Precedence.OneInDoubtThatTheLogNamesIsCancelledOnlyWhereTheUrgentOneReaches`.
