# A damaged entry that `act` has read holds up a later "close"

**Found by** a developer, trying what else stops at [a damaged entry](damaged-cursor-blocks-reader.md). No node could refill it, and the gate never closed, though its inbox had the "close".

**Cause.** `act` reads a waiting command again at each look, and its last "open" after a boot. A refusal of that spoiled the whole look.

**Fix.** If a later command has come, the damaged one's times only become unknown. So it cannot open the gate, and counts again once it is refilled.

**Tests.** `Gate.ADamagedEntryThatItHasRead…`, the test after it, and `test_a_damaged_entry_that_it_has_read…`.
