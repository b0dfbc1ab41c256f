# A first start on a full card left a unit disputed

**Found by** the tester of the disks. After a plain restart, "close" got 409.

**Cause.** Neither folder took the mark of the unit's nonce, nothing saved it later, and the next start drew another.

**Fix.** The mark is tried again before each write. A boot whose writes have all failed tells no nonce.

**Test.** `test_a_first_start_on_a_card_that_can_make_no_file_disputes_no_id`.
