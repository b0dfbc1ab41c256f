# At a console that started at the present, `in_doubt` never ended

**Found by** the last tester of an earlier round of fixes: keyed commands that expired in a cut were still in doubt 180 s after the heal.

**Cause.** No search counted once the log had a base. But a console takes that order only when it has no search open, so it knows its own entries among those that it skips.

**Fix.** It saves that it knew them. A later admission that shows another disk's commands takes this back, unless this disk has sent one since the skip: the other's are then later still, and a search finds them. No cost.

**What is left.** A console that an earlier release started at the present, or that may have skipped a copy's commands, cannot know, and says `in_doubt`.

**Tests.** `RetryAtPresent.*`.
