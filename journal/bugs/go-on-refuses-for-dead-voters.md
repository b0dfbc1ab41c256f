# go-on refused to go on without voters that were dead

**Found by** the tester of the order. After a power cut two voters stayed off, and the other seven then died. Status named only the two, and `go-on` refused the true list for good.

**Cause.** A promise to the newest round counted as a sign of life, and only a living voter opens a newer round. The refusal, new with [the wrong voters](go-on-names-nobody-and-says-safe.md), rested on that.

**First fix.** A round that a majority was in, and that stood for two to six minutes, counted as dead. That was slow, and never named a minority, whose round does not end.

**Fix.** A voter that waits in a ballot posts a sign of life every 20 s, and counts as missing after 50 s without one.

**Cost.** While the order is paused, each waiting voter floods a notice of a few bytes every 20 s.

**Tests:** `OrderMissing.AMajorityThatAnswered…`, `AMinorityThatAnswered…`, and `AMajorityThatRuns…` for the other side.
