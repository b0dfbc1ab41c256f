# The timeline put a spare's old name and zone in force

**Found by** the tester of the operator's tools. The spare was made before a `--rename`.

**Cause.** The row gave the label in the enrolment, which the roster ignores once a record has labelled that id.

**Fix.** The row leaves it out then.

**Test.** `test_a_spare_brings_no_old_name_or_zone_into_force`.
