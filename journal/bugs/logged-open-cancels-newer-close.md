# The retry of a logged urgent "open" cancelled a newer "close"

**Found by** the tester of the urgent commands' second fixes, at a console that had restarted while cut off.

**Cause.** A retry that the log answers had begun to claim its targets, by an age that such a console underrates.

**Fix.** An "open" or "stop" claims nothing then, as before. Other words still can.

**Test.** None in the repository. The finder's two runs with an "open" hold.

**Open.** A retried "sound" still cancels a newer "stop" there, and a "close" a newer "open".
