# A console said "Delivering" before it was admitted again

**Found by** the tester who checked the record, for a second after `sign-on`.

**Cause.** The status went by a fact that is noted once a second.

**Fix.** It asks the order itself.

**Test.** `IdleMesh.AConsoleThatSignsOnAgainIsPausedUntilItIsAdmitted`.
