# A retry from another machine spoilt a "close" that would have worked

**Found by** the tester of the clients' record. The retry had no start, so it lost to an "open" of any age. The first try, which was truly dated, was then only its repeat. The tester of the clients let such a try win, too, where two givers' names clashed.

**Cause.** A try with no start was sent, and the first try in the log decides.

**Fix.** In a topic that supersedes, a token's try with no start is looked up and never sent.

**Cost.** After its sender's machine has rebooted, a command that never went out needs a new key.

**Tests.** `Giving.ATokensTryWithNoStartIsNeverSent`.
