# A gate that was upgraded last missed the "close" to zone Écluse

The tester of zones and keys upgraded the console first, which sent the command under the folded spelling.

**Cause.** `ZoneHistory` took that spelling for a new zone, joined at the gate's first start with this release.

**Fix.** The folded spelling counts for every entry that the earlier release had not delivered. Those that it had keep their targets.

**Test.** `ZoneHistory.AFolderOfAnEarlierReleaseKeepsItsTargetsAndJoinsTheFoldedZone`.
