# A retired unit read on

**Found by** the review of known issues. `--retire` ended with 0, and the unit read every command until a separate `revoke`.

**Cause.** A retirement changed no key.

**Open.** A fix was [built and undone](../roster-tools-end-with-zero.md). `test_a_retirement_alone_takes_the_key_from_its_unit` is expected to fail.
