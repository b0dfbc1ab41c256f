# On another disk, the retry of a cancelled "open" followed the urgent "close"

**Found by** the developers, who listed it as a known issue.

**Cause.** A cancelled command never goes on the air, so only the lost disk knew of it.

**Fix.** An urgent entry carries the tags of the keyed commands that it overtook. A console that finds it in its search keeps them with its other keys, and their retries end as `unsent`, unless the log has a try that went to other targets.

**Cost.** 6 bytes on the urgent command for each, so 64 of them take it two frames more.

**Still open.** Those past the 64th, or that a long urgent command has no room for. And a command that expired: its console may have been cut off until its disk was lost, so nothing anywhere tells its retry from a new command. No fix is possible.

**Tests.** `Retry.ACancelledCommandStaysSoOnAnotherDisk`. `Retry.OpenBugAnExpiredCommandStaysSoOnAnotherDisk` is expected to fail.
