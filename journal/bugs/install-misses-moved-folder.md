# `install` passes over a data folder that has moved

**Found by** the tester of the successor's fixes. The unit had an entry that the successor lacked, in a folder that was no longer where its node had last run. The code was 0.

**Cause.** `require_none_lost_elsewhere` takes a missing folder, or an empty `last-data-folder`, for one with no log.

**Fix.** A missing folder is "cannot tell". An operator gives the entries up by leaving an empty folder there.

**Test.** `test_install_doubts_a_unit_whose_data_folder_has_moved`.
