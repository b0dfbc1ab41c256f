# An urgent command that the log answered at once let an older "open" follow

**Found by** the tester of the clients' record, as a lead.

**Cause.** Such a command made no claim, so the outcome hung on whether its entry or its request came first.

**Fix.** It claims its targets from what is older than that entry.

**Test.** `Precedence.OneThatTheLogAnswersAtOnce…`.
