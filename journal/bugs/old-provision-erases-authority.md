# The first release erased the authority key

Found by the tester of the operator's tools. Its `provision` read the newer register, and wrote back only the fields that it knew.

**Cause.** The documents' format was still 1.

**Fix.** It is 2, which both earlier programs refuse. Format 1 is still read.

**Cost.** A register is protected only once this release has written it.

**Test.** `test_earlier_releases_refuse_these_files_and_have_another_number`.
