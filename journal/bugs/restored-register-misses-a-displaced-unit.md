# After a restore, a replaced unit that 2.0.0 had added kept the key

- **Found by:** the tester of the operator's tools.
- **How it showed:** `revoke` said "Nothing to do", and the old unit read on.
- **Cause:** The register took the id for a new one, whose first enrolment displaces nobody.
- **Fix:** It may displace a unit if a restatement had listed the id.
- **Test:** `RosterRecords.*`.
