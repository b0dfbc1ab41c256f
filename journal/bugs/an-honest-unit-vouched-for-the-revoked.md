# Revoked voters halted the true mesh through one honest unit

**Found by** the tester of the guards. Most voters were stolen and revoked, and a minority went on. One relay then started beside both, and the true console halted.

**Cause.** The relay joined the old history, borrowed the new key, and proved under it that the old history worked.

**Fix.** The borrower names its voters, and the lender rules whether most of them may have the key. Only then does it vouch. News that is passed on keeps the number of the key that proved it. [The design](../revoked-voters.md) has the options.

**Tests.** `Theft.AUnitThatHasObeyedTheRevoked…`, `TwoHistories.AUnitVouches…`, `.ARulingHolds…` and `.HearsayIsProved…`.
