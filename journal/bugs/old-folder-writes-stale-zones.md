# An old copy of the register's whole folder wrote stale zones and keys

A known issue of the developers' own. With a roster of a few rows, such a copy made a console current with stale zones, and gave a replacement a key that left later relays out.

**Cause.** A copy was known only by a missing `names.json`. Two more holes showed on reading: `--rename` ended the doubt with any part of the roster, and a roster with no column of zones vouched for them.

**Fix.** The register notes its own file's time of birth, or its inode where there is none. A rename or a change of owner keeps that, and no copy does. The seal of a note was not used: it is a second file, so a kill between the two would make the true register a copy.
Only a roster that speaks for every unit that is not revoked ends the doubt.

**Cost.** After a move to another disk, the first run needs the whole roster, with `--rename` if it adds a name or a zone.

**Left open.** Nothing offline shows that a whole roster is itself old, that a disk's image was put back, or that a register which only an earlier release has written is a copy. After an image is put back, the machine is just as it was before the lost change, when the same command had to make a current console. To doubt every register would catch only a part of a roster, since the image has the old whole one too.
Expected to fail: `test_an_old_folder_with_its_old_roster_makes_no_console_current`, `test_a_restored_disk_image_makes_no_console_current`.

**Tests.** `test_an_old_folder_makes_no_console_current_with_a_stale_zone`, `test_a_console_from_an_old_folder_brings_no_key_that_leaves_a_relay_out`. The first version raised the revision again when a killed run was repeated, which `test_adding_and_renaming` showed.
