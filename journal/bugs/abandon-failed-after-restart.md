# `--abandon-mesh` did not keep its side after a restart

**Found by** the tester of the histories' fixes. A halted truck restarted out of range, and was given `--abandon-mesh`. At the next meeting it halted again.

**Cause.** The rival's weight is not saved. The claim was one above the count in its record, which is 1 for any minority.

**Fix.** Until it is heard again, the history that halted a unit is taken to weigh all that it can: nine voters, or its claim. So the new claim can be higher than it need be, and in a roster under 20 it is most of the roster.

**Tests.** `HistoryWatch.AfterARestartTheHistoryThatHaltedItMayHaveEverySeatFilled`.
