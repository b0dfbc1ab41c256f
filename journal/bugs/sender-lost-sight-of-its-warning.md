# A warning's sender lost sight of who had not seen it

The tester of the page warned the crews, and then gave any other command. "Not seen yet by truck-3" left the board, and the banner was green.

**Cause.** The board showed only the newest command, and those that had gone wrong.

**Fix.** Such a warning has a card near the top and a line in the banner, until all have seen it or somebody dismisses it.

**Tests.** `test_a_sender_keeps_sight_of_who_has_not_seen_its_warning`.
