# A console that was upgraded first undid a newer urgent "close"

**Found by** the tester of the operator's tools. The "close" was logged by the earlier release, while the upgraded console held an "open".

**Cause.** An entry with no span supersedes nothing. The console checked for those only before a command that the earlier release had queued.

**Fix.** It also checks before one that it took while it was not admitted and the last command in its log had no span. It looks 256 entries back for that.

**Tests.** `FormerRecord.SoDoesOneThatAConsoleTook…`.
