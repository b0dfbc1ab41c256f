# A command was lost at targets that no urgent command named

**Found by** the testers of the commands and of the clients' record. The urgent command had been passed on, or the older one was retried elsewhere.

**Cause.** The log spared a remainder only from the urgent entry's own console.

**Fix.** Any console works the remainder out from the log, and its entry carries a clearance.

**Test.** `CountermandModel.*`.
