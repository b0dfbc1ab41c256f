# A new gate ignored a bridged "close", in silence

Found by the tester of the console. A "close" with no expiry waited at the broker, and a gate that had had no command yet neither moved nor reported.

**Cause.** The fix that made `before_installation` count a command's wait. The bridge knows only the longest possible wait, up to a year, and the gate took "may be older" for "is the old unit's".

**Fix.** The flag stays as it is, since an entry does not say whether its wait is exact. The status has `installed` and `inherited`, so a program can tell what was stamped after the installation, which the old unit never got. Of that, a new gate obeys a "close", and reports `failed` for an "open".

**Cost.** A replacement carries out a "close" that was sent to the old unit, and had not reached the log.

**Tests.** `test_a_new_gate_answers_what_the_old_unit_cannot_have_got`, `test_a_new_gate_obeys_a_close_that_may_have_waited_since_before_its_installation`.
