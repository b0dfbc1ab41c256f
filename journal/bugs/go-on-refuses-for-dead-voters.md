# go-on refused to go on without voters that were dead

**Found by** the tester of the order. After a power cut two voters stayed off, and the other seven then died. Status named only the two, and `go-on` refused the true list for good.

**Cause.** A promise to the newest round counted as a sign of life, and only a living voter opens a newer round. The refusal, new with [the wrong voters](go-on-names-nobody-and-says-safe.md), rested on that.

**Fix.** Any running voter ends a round that a majority is in. So once such a round has stood for twice the longest before it (two minutes at least, six at most), nobody in it counts as answering. Nothing new is sent.

**Cost and limits.** The verdict takes that long. A minority that promised and then died still counts as answering, since its round never ends; `go-on` refuses nothing then. A node that has just started, in a slow mesh that has been paused for long, may name running voters until their next round.

**Tests:** `OrderMissing.AMajorityThatAnsweredAndThenDiedAtOnceIsNamed`, and `AMajorityThatRunsIsNotNamedHoweverLongItsRoundsGrow` for the other side.
