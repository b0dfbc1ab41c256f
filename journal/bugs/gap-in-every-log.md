# A gap in every log could last for good

**Found by** the developers, as a known issue. It takes cards that lose writes which they had confirmed, at every relay, while the consoles have leapt over those entries. [Salvage](../salvage.md) then rebuilds the gap from the messages that the consoles kept.

**Cause.** A console kept 1,024 messages, and nodes carried 2,048 notices. The hash at the gap's end proves only the whole, so one message more left all of the gap.

**Fix.** A console drops none of its own. With 16,384 kept it stamps no more commands until its log is refilled, so memory stays bounded. It posts them 64 notices at a time, round and round, and stuck nodes add the pages up, to no more than their gap can need. No size of gap is past that.

**Cost.** A console that has skipped nine minutes of peak traffic waits for its refill. Pages take 4 s each, so a large gap that needs two consoles takes minutes. Two consoles that kept one message now both post it.

**Rejected.** A higher cap only moves the limit. Stopping at 1,024 would hold up a replaced console in plain use.

**Tests.** `GapInEveryLog.ClosesHoweverManyCommandsTheCardsLost`, `Salvage.ARelayAddsUpThePagesOfTwoConsoles` and `OrderCaps.AConsoleThatKeepsTooMany…`.

**What has no fix.** If the console with the only copy never returns, no running unit has the command's bytes, and a hash does not give them back. Going on without it would give later commands other indexes than they have where they were delivered. So the mesh waits and says so, and a successor ends that. Expected to fail: `GapInEveryLog.OpenBugClosesThough…`.
