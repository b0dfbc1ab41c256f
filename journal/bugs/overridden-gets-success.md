# An overridden command got 200

**Found by** the tester of the clients: a retry with `wait=queued` succeeded, while its text said "overridden".

**Cause.** That goal skipped the verdict. And a target's "done" counted as proof that the condition held, though an application can report on any entry.

**Fix.** A bad verdict fails every goal. A conditional command is neither successful nor `confirmed` without the console's own `applies`.

**Cost.** A console that is refilling answers a conditional command only once it has the log that far.

**Test.** `CommandGoal.AnOverriddenCommandReachesNoGoal` and `ATargetsReportIsNoVerdict`.
