# An old log reads as caught up

**Found by** the tester of the core. After a cut, or with a full card, `evidence_age_s` was 2.4 while the inbox lacked a "close" of 102 s ago.

**Cause,** as read. The evidence is dated by the commit point, whatever was delivered, and `CatchUpProof` is owed once a boot.

**Open.** No fix has been tried. `test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh` is expected to fail.
