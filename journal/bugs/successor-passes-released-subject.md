# In a successor, `sign-off --pass-to` gives the heir a subject that was free

**Found by** the tester of the operator's tools.

**Cause.** An inherited take or release is not authenticated, so either may or may not count. The console may then hold all that it ever took, and hands that over.

**Open.** No fix has been tried. To believe the release would let a forged one free a subject that is held.

**Test.** `test_inherited_subjects.py`.
