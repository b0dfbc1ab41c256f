# Two releases had one number

Found by the tester of the operator's tools. `--version` and the packages said 1.0.0 for both, and `emberline-tools` shared files with the first `emberline`.

**Cause.** The version was never raised.

**Fix.** This release is 2.0.0, and `emberline-tools` replaces and breaks every earlier `emberline`.

**Cost.** None: a CMake project that asks for version 1 gets this one.

**Test.** `test_earlier_releases_refuse_these_files_and_have_another_number`, and one in `test_packages.py`.
