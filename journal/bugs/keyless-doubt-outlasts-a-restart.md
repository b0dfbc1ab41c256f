# A command with no key stays `in_doubt` for good after a restart (open)

**Found by** the soak, seed 910010, once its rules on a run's end applied to every run. An emptied console held 51 such commands, and none was in the log. Those with a key became `unsent`.

**Cause.** They were in doubt only until their console had read the log, and it restarted before that. The book does not save whether the log has an entry of a command's words. So at a boot it takes every saved `in_doubt` for one that has.

**Not fixed.** The cure is to save that mark, or to look for such an entry again. The answer is true, and never becomes `unsent`.

**Test,** expected to fail: `Retry.OpenBugItDoesSoThoughItRestartsBeforeItHasReadTheLog`.
