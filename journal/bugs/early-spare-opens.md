# A spare that was switched on out of reach opened its gate by itself

**Found by** the second tester of the operator's tools. It restored an "open" that had failed at the old unit.

**Cause.** A folder is dated by its boot, so what the old unit got after that was not `before_installation`.

**Fix.** For a replacement, so is whatever it has fetched from before its own enrolment. A command that it gets live meanwhile is obeyed, so a crew can try a new gate at once.

**Test.** `SpareGate.ThatWasOnOutOfReachTakesNoOpenOfTheOldUnit`.
