# A retired unit read on

**Found by** the review of known issues. `--retire` ended with 0, and the unit read every command until a separate `revoke`.

**Cause.** A retirement changed no key.

**Fix.** `--retire` changes the key, and ends with 4 until that is done. [`--replace` cannot](../roster-tools-end-with-zero.md).

**Test.** `test_a_retired_unit_reads_no_more`.
