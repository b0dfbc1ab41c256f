# On another disk, the retry of a cancelled "open" followed the urgent "close"

**Found by** the developers, who listed it as a known issue.

**Cause.** A cancelled command never goes on the air, so only the lost disk knew of it.

**Fix.** An urgent entry carries the tags of the keyed commands that it overtook. A console that finds it in its search keeps them with its other keys, and their retries end as `unsent`, unless the log has a try that went to other targets.

**Cost.** 6 bytes on the urgent command for each, so 64 of them take it two frames more.

**Second fix.** Three kinds still went unnamed: those past the 64th, those that a long urgent command had no room for, and those that an outdated console cancelled after the urgent one had gone.
The tags now have room of their own, and include the third kind. Over 64 become a Bloom filter of the same size, which misses none. No message can list a full queue of 8,192.

**Its cost.** For 72 hours, on another disk only, a new key without `first_try` can end as `unsent`: one in 70,000 after 100 cancelled commands, one in 400 after 200, and one in 4 after 500, by calculation.
The filter also holds their targets and payloads, so that other commands mostly pass. First tries and urgent commands always do.

**Third fix.** That cost proved a bug of its own: see [crowded-filter-drops-new-commands.md](crowded-filter-drops-new-commands.md).
The tester of the commands also found that a restart made an urgent command forget those past the 64th from which a later urgent one had taken a target too, since each remembers only the last. It now recalls them by their cancelled receipts.

**Still open.** A command that expired: its console may have been cut off until its disk was lost. The mesh and the new disk are then in the same state as if the first try had never reached a console, and in that case the retry must be sent. No fix is possible.
If the first disk then returns, its `expired` ticket turns `accepted`. That is the same bug seen from the other side: the ticket answers for the key, and to keep `expired` would deny an entry that the log has (`Retry.AnExpiredTicketShowsThatAnotherDiskHasSentItsRetry`).

**Tests.** `Retry.ACancelledCommandStaysSoOnAnotherDisk`, `RetryAfterBacklog.*`. `Retry.OpenBugAnExpiredCommandStaysSoOnAnotherDisk` is expected to fail.
