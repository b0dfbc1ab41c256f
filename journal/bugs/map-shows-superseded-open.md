# A map showed a superseded "open" as applied

**Found by** the tester of the operator's tools. 

**Cause.** The writer never looked at `superseded_at`.

**Fix.** Each feature has the verdict as at its target.

**Test.** `LogMap.GivesTheVerdictAsAtEachTarget`.
