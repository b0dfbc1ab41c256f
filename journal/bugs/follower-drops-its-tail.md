# `log --follow --tail` dropped its tail

**Found by** a tester, on paper: a follower that was cut off before its first line went on from the end of the log.

**Cause.** It gave the tail up, so that what came meanwhile would not be cut to one.

**Fix.** It works out the index at which the tail began, and asks from there.

**Cost.** With a filter, that takes one more read, of all that matches.

**Test.** `test_a_follower_that_is_cut_off_before_its_first_line_still_shows_its_tail`.

## A regression: `--tail 0` showed old commands

**Found by** the tester of the cursors, at a node that had not caught up after 15 s. The node refuses a tail then, but the follower had put an index in its place. Any tail had the same fault after a cut.

**Fix.** The follower refuses such a node itself, unless given `--stale`. It costs nothing.

**Test.** `test_a_follower_takes_no_end_of_the_log_from_a_node_that_has_not_caught_up`.
