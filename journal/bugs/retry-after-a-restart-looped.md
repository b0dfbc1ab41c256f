# After a restart, the advised retry never went out

**Found by** the tester of a crew's jobs. Each retry ended at once with code 4, and the same advice.

**Cause.** The leftover's ticket was `unsent` for good, and bound every retry at that console.

**Fix.** Within its deadline a dated token's retry is a new try, with the first one's saved start. `unsent` ends with code 1.

**Tests.** `DatedToken`.
