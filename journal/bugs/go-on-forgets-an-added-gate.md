# `go-on` dropped a gate that was added with no console

- **Found by:** the tester of the operator's tools.
- **How it showed:** Its zone was confirmed closed while it stood open.
- **Cause:** Only enrolments that the register had seen in a log were put back.
- **Fix:** So is the first one of any unlisted id that has zones, since it displaces nobody.
- **Test:** `test_roster_after_go_on.py`.
