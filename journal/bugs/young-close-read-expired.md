# A "close" that was good for an hour read `expired` after seconds

**Found by** the tester of the clients' record. A console restarted with an older command for another gate. The "close" was logged with no time left, and each retry was its repeat.

**Cause.** A command stayed for any older one of its topic, whatever its target. A leftover's expiry counted as past, and the entry said so.

**Fix.** Only a shared target makes it stay. A leftover that stays carries its whole expiry and no age, so it reads `unknown` until that has surely passed.

**Tests.** `Giving.ItDoesNotStayForAnotherGatesCommand` and `Giving.ALeftoverThatStays…`.
