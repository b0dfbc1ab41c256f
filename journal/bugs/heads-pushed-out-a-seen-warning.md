# A warning that had been seen rang again after 256 runs

The tester of the first fixes ran so many plans after a warning.

**Cause.** [A run's head](../steps-as-old-as-their-run.md) names its console, whose report on it took one of the 256 outcomes that a node keeps.

**Fix.** A console's notes to itself take 64 of them at most.

**Tests.** `Receipts.AConsolesNotesToItselfPushOutNoOtherOutcome`.
