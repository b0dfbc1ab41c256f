# A successor mesh cleared `forged`

The tester of the operator's tools started a successor after a revocation. Every forged entry read `applies` there.

**Cause.** Inherited entries cannot be checked under the new mesh's keys, and the inheritance had no verdicts.

**Fix.** Its bundles list the indexes that were forged at the node whose log it inherits.

**Test.** `Proofs.AnInheritedEntryThatWasForgedStaysSo`.
