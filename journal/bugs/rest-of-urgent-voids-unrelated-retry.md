# What was left of an urgent command voided a retry that it did not meet

**Found by** the model of countermands, at seed 1110.

**Cause.** Its entry named commands by the targets that it had lost too. Their retries had nothing to leave out, and so counted as sent whole.

**Fix.** The entry names only what it has cancelled, or still meets.

**Test.** `CountermandModel.NorIfTheUrgentOneHasLostTheTargets…`.
