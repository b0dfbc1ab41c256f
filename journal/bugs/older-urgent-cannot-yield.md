# An older urgent command followed a newer one that it could not yield to

**Found by** the tester of the clients' record. The model found three more ways, once its commands had other words than "open".

**Cause.** A console had no time for a command that it took before its first admission. An entry could not yield to one with MACs, to a ninth, or if either had lain through a restart. And one that had yielded was taken to be in the log, so the next countermand left it out.

**Fix.** A console dates its commands once it has heard the voters. Urgent retries under a UUID are signed. An unknown wait is bounded by `long_wait_s`. A command that cannot yield waits for the log, and one that may have yielded is named.

**Test.** `CountermandModel.*`, and `Precedence.NearItsExpiry…`.
