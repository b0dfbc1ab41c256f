# `nodes` kept a restarted unit's old state for good

**Found by** the tester of the clients. Two censuses after "20% closed" the table had "90% open", 11 s old.

**Cause.** The new boot answered a call that the old one had answered. The caller kept the first answer, and the unit said "no change" from then on.

**Fix.** A unit remembers the calls at which it gave its present report, and leaves out one that is older than its boot. It says "no change" only since one of those. That costs one more report.

**Test.** `Census.AUnitThatRestartsDuringACensusReportsAgainInTheNext`.
