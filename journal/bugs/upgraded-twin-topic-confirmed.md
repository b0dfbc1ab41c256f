# "Done" ignores a topic that has not run since the upgrade

**Found by** the tester of `act`'s fixes.

**Cause.** A file of 3.0.0 names no program, so a stopped topic with the same actions passes for a former name.

**Fix.** Only a file that names the same program is a former name. So the file of a topic that was renamed under 3.0.0 must be removed, or shared commands fail with its name.

**Test.** `TwoTopics.OneThatHasNotRunSinceTheUpgrade…`.
