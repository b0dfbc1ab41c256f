# "Done" ignores a topic that has not run since the upgrade

**Found by** the tester of `act`'s fixes.

**Cause,** as read. A file of 3.0.0 names no program, so a stopped topic with the same actions passes for a former name.

**Open.** No fix has been tried. `ActOpenBug.ATopicThatHasNotRun…` shows it.
