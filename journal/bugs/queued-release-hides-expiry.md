# `sign-off` hides a "close" that expired behind a queued release

**Found by** the tester of the urgent commands' fixes.

**Cause,** as read. An error about the subjects ends the run before it lists the commands.

**Open.** No fix has been tried, and no test shows it.
