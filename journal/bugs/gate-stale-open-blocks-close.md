# An "open" that the gate refused still voided a later "close"

Found by the tester of the clients. A console that was cut off with the gate gave "open", and 65 s later another gave an urgent "close". After the heal the "open" was stamped behind the "close". The gate called one superseded and the other too old, and stayed open.

The gate took the log's order for the order in which they were given. Their ages show otherwise, so an "open" that is too old to obey is now passed over if it is over 5 s older than a "close" before it. A gate that reads the same log live ends the same way.
The tester of that fix showed that it missed an "open" that had waited too long to have an age. Such a one now counts by its `long_wait_s`.

The last tester showed that ages are unknown once the gate's node has restarted, so the "open" superseded again. The gate now compares when each was given: its stamp, less its lead and its wait. That needs no age, and replaces both earlier cases. It costs nothing.

If mesh time leapt between the two stamps, the "open" looked later by the leap, and the entries alone cannot show that. Letting no "open" that arrived stale supersede would close the gate for a command that truly was superseded, and was rejected.
The status now tells where the last leap landed, and the gate counts no time before that. If it cannot tell which came first, it closes. `test_nor_does_an_open_whose_console_made_mesh_time_leap` and `AgeStory.EveryNodeKnowsWhereALeapLanded` show it.

The tester of the clients also showed that a "close" with the verdict `unknown` hid a valid one. It now counts like one that has expired.

Tests: `test_a_stale_open_does_not_supersede_a_close_that_was_given_after_it`, `test_nor_at_a_gate_that_knows_no_ages` and `test_a_close_that_cannot_be_judged_bars_an_open_but_no_close`.
