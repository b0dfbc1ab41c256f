# `install` misses a data folder that is elsewhere

**Found by** the tester of the operator's tools. The unit had four entries and the successor one, and the code was 0.

**Cause.** A missing folder beside the bundle counts as empty, though that bundle has been used.

**Fix.** A node notes in its bundle where it runs, and `install` checks that folder too. It refuses a used bundle with no such note and no folder beside it. A read-only bundle shows no use, so it is still not doubted.

**Test.** `test_install_doubts_a_used_bundle_whose_data_folder_is_elsewhere`.
