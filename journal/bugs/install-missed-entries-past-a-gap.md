# `install` gave up entries past a gap

**Found by** the tester of the operator's tools. A survivor that was still refilling held three accepted commands that the successor lacked, and `install` ended with 0.

**Cause.** It went by the last entry that the unit had delivered.

**Fix.** It also refuses if the unit knows of any later entry than the successor has.

**Test.** `test_a_successor_is_not_installed_on_a_unit_with_later_entries_still_undelivered`.
