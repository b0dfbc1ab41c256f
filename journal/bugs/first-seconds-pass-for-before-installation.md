# A command of a new folder's first 2 s reads `before_installation` (open)

**Found by** the developers, as the cost of [an earlier fix](stamp-lead-hides-before-installation.md).

**Cause.** A stamp may lead mesh time by 0.9 s without saying so, and a wait travels in whole seconds. A folder is dated later than its boot by both, so that no earlier command passes for new.

**Not fixed.** A command from just before the boot can carry the same stamp and wait as one from just after it. To narrow that, every command would have to carry its exact lead and wait, and a date that is any earlier would let a gate open on a guess.

**Tried.** Leaving out the allowance for an unannounced lead, which would be unsound, was not even enough to pass the test. It was undone.

**Test.** `AgeStory.OpenBugACommandOfAFoldersFirstSecondsIsNotOlderThanIt` is expected to fail.
