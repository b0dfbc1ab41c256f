# One unit's new kind barred the call-off of its whole step

The tester of a crew's jobs changed a siren's kind while its step waited. `--call-off` ended with 2, and both sirens sounded.

**Cause.** A named unit must have the command's topic in its kind.

**Fix.** A call-off is not checked against kinds.

**Tests.** `test_a_call_off_reaches_a_unit_whose_kind_has_changed`.
