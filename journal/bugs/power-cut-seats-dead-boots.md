# Dead boots got seats after a power cut

**Found by** the tester of the order: three voters lost power twice, and the new view had too few named voters to work or to end.

**Cause and fix:** as for [founders](founders-off-are-seated.md). The case as found had two voters absent, which now [pauses by design](three-old-disks-fork.md).

**Test.** `OrderPowerCuts.OnlyBootsThatStillRunAreCountedAndSeated`.
