# An event took up to 43 s to a console that had booted beside it

**Found by** a developer, in putting back a limit of 5 s that a test had lost. The order stood.

**Cause.** A unit appealed early only to a console that asked for admission, and only with its first appeal. One on probation asks after 10 s, and one that is signed off, or whose card fails, never.

**Fix.** Any console that is a neighbour counts, and each gets its first appeal at once.

**A second cause** showed on real processes, once in 33 runs. A console that lacked entries opened no event, since one of them might revoke its unit. With the order stopped, that lasted for good. It now goes by the orders that it has, unless it knows that it lacks some. So it may list a revoked unit's event, as a console does that does not know of its lag.

**Tests.** `EventStory.AConsoleThatLacksEntriesTakesItAllTheSame` and `EventStory.AConsoleThatCannotBeAdmittedHasItWithinFiveSecondsOfItsBoot`.
