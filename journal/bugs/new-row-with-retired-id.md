# A new gate was listed under a retired id

**Found by** the tester of the operator's tools. `--rename` ended with 0, and the gate's zone was confirmed without it.

**Cause.** A retired id took the new label, but is in no zone.

**Fix.** A change of the roster refuses a row that differs from that of its retired id, unless `--replace` names it.

**Test.** `test_a_new_row_with_a_retired_id_is_refused_and_its_old_row_is_not`.
