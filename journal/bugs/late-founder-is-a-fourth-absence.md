# Four of seven voters paused for good, just after the founding

**Found by** `test_cursors.py`, once, on a busy machine. It kills three of seven voters as soon as the mesh delivers.

**Cause.** Six founders make a quorum. One that is heard too late keeps its seat under the boot that installation wrote, and counts as restarted until the next view, some seconds on.
Three named voters and a restarted one are no quorum. The same scene in the simulator, with drawn starts and sync times, stalled on 1 of 3,400 seeds, with the same words in the status.

**Why the rule stays.** That founder's disk looks just like a copy of the fresh card, put back after it had promised. A longer wait for founders only moves the window.

**Fix.** The tests wait until every voter is seated, and the guarantees say so. The scene then stalled on none of 15,000 seeds. The late founder itself said that three voters were to spare until it had promised, and now says two.

**Test.** `LateFounder`.

## A wrong guess

Seed 53018154 of the fault search, which also stays paused, seemed to be the same. There both relays of three nodes went on without the console, and the console later without them, into a lower view.
They came back and raised the alarm of a split, as after any needless `go-on`. The search's operator heeded only the alarm of conflicting views, which that one replaces. It now empties relays in a higher history for either.
