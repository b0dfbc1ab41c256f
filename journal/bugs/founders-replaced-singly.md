# A mesh whose founders were replaced one by one never began

**Found by** the tester of the core. `provision --replace` refused to replace half of the founders before any was installed, but counted one run only.

**Cause.** Afterwards a missing `founder-entry` passed for an installed founder.

**Fix.** Replacing a bundle renames an unused entry to a mark, and `provision` counts the marks with the entries that this run would take. It now does so even if other founders were installed.

**Cost.** An operator who installed from a copy may meet the refusal at a later replacement, and must then delete the entries. Founders that were installed, and lost before their first start, still pass for ones that ran: status then gives the remedy.

**Test.** `test_founders_are_not_replaced_one_by_one_before_their_mesh_may_have_begun`.
