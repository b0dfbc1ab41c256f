# Status named no wiped voter

**Found by** the tester of the clients' record: with five wiped, it waited for "none".

**Cause, fix and test:** as in [the wrong voters](go-on-names-nobody-and-says-safe.md).
