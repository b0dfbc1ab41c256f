# A node that has just caught up has no `evidence_age_s`

**Found by** the soak, seed 910010.

**Cause.** Evidence counts once the log is delivered to where it then ended. The first evidence got no such mark while a refill was under way.

**Fix.** It gets one at once.

**Test.** `FirstEvidenceStory`.
