# A late starter stopped a small mesh at the next power cut

**Found by** the tester of the operator's tools. All six voters must answer then, and this one never could.

**Cause.** A voter without the whole log kept out of ballots, and there was nobody to replace it.

**Fix.** It answers as blank, which fills a quorum and vouches for nothing.

**Test.** `RecoveryStory.ASmallMeshResumesAfterAPowerCutThoughAVoterStartedAtThePresent`.
