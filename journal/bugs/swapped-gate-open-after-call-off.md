# A swapped gate stayed open after a call-off

**Found by** the tester of a crew's jobs. Its "close" had long been done.

**Cause.** The new unit had no record of the move, so the call-off dropped the step.

**Fix.** A step with no record stays if it was due before its call-off.

**Test.** `CallOff.LeavesANewGateTheCloseThatWasDueBeforeIt`, and `CrewsModel`.
