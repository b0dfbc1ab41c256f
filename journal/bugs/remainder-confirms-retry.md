# A retry was confirmed by what was left of its command

**Found by** the tester of the clients' record. After a rename it got 200, with a gate open.

**Cause.** With no known targets, it took the entry's for all.

**Fix.** A remainder whose lost targets cannot be named is never confirmed.

**Test.** `Precedence.ARetryWhoseNamesAreGone*`.
