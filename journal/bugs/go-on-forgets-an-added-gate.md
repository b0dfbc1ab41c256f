# `go-on` dropped a gate that was added with no console

- **Found by:** the tester of the operator's tools.
- **How it showed:** Its zone was confirmed closed while it stood open.
- **Cause:** Only enrolments that the register had seen in a log were put back.
- **Fix:** So is the first one of any unlisted id that has zones, since it displaces nobody.
- **Left:** A swap that was made with no console, and whose enrolment only the lost side had. To the register and the survivors that is the same as a spare in its drawer, and enrolling one of those would end a gate that works.
- **Test:** `test_roster_after_go_on.py`.
