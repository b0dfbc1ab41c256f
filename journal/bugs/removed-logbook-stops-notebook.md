# Removing `logbook/` stopped the notebook

**Found by** the tester of the disks. A pause was lost, and a clean stop read as a kill.

**Cause.** The logbook was written first, and threw for ever.

**Fix.** The two are written apart. One that was removed is made anew, with all that its open files still give.

**Test.** `test_a_console_whose_logbook_is_removed_still_saves_its_notes`.
