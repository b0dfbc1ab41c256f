# `install` misses a data folder that is elsewhere

**Found by** the tester of the operator's tools. The unit had four entries and the successor one, and the code was 0.

**Cause,** as read. A missing folder beside the bundle counts as empty, though that bundle has been used.

**Open.** No fix has been tried. `test_install_doubts_a_used_bundle_whose_data_folder_is_elsewhere` is expected to fail.
