# go-on named running voters

**Found by** the tester of the operator's tools: after the survivors restarted, it named all nine.

**Cause, fix and test:** as in [the wrong voters](go-on-names-nobody-and-says-safe.md).
