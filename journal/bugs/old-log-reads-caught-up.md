# An old log reads as caught up

**Found by** the tester of the core. After a cut, or with a full card, `evidence_age_s` was 2.4 while the inbox lacked a "close" of 102 s ago.

**Cause.** The evidence is dated by the commit point, whatever was delivered, and `CatchUpProof` is owed once a boot.

**Fix.** `evidence_age_s` counts from the newest evidence whose entries are all delivered. `caught_up` keeps its meaning, which is about the boot: reads and the audit rely on its never going back.

**Test.** `Boundary.AFullCardLetsTheLogsEvidenceGrowOld`.

`test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh` asks that of `caught_up` too, and is still expected to fail.
