# A retry key was forgotten, and the retry made a second command

**Found by** the tester of the clients: an urgent command that had passed a queue of 4,400 lost its key one command later. The window itself was under three minutes at the peak.

**Cause.** Commands were forgotten in the order of settling, and their keys with them.

**Fix.** None of the last 4,096 submissions is forgotten. A forgotten command leaves 16 bytes for 72 hours: its key's hash of 64 bits, a digest of its fields, its ending and its index. Entries that only the log shows are kept alike, by their tags.
A filter with a scan of the log would be smaller, but cannot remember a command that was cancelled.

**Cost.** By arithmetic, 4 MB of a console's memory and disk at one keyed command a second, and 105 MB at most. A retry [at another console](retry-at-another-console.md) still makes a second command.

**Test.** `Retry.AKeyOutlastsItsTicketByAWholeIncident`, and `CommandQueue.AnUrgentCommandThatPassedALongQueueKeepsItsTicket`.
