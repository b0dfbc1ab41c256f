# Entries from before an upgrade were dated late

**Found by** the tester of the operator's tools. After 20 s off, a time was 20 s late, and not marked.

**Cause.** The ledger of clocks begins at the upgrade, and an earlier stamp passed for one by the present clock.

**Fix.** Unbroken time begins no earlier than the ledger's first clock.

**Test.** `test_an_entry_from_before_an_upgrade_is_not_dated_as_if_no_time_had_passed`.
