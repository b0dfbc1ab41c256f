# An "open" that the gate refused still voided a later "close"

Found by the tester of the clients. A console that was cut off with the gate gave "open", and 65 s later another gave an urgent "close". After the heal the "open" was stamped behind the "close". The gate called one superseded and the other too old, and stayed open.

The gate took the log's order for the order in which they were given. Their ages show otherwise, so an "open" that is too old to obey is now passed over if it is over 5 s older than a "close" before it. A gate that reads the same log live ends the same way.
The tester of that fix showed that it missed an "open" that had waited too long to have an age. Such a one now counts by its `long_wait_s`.

Still open: if the node knows no ages, the "open" supersedes. Comparing the stamps less the waits has not been tried. `test_a_stale_open_does_not_supersede_a_later_close_at_a_gate_that_knows_no_ages` is expected to fail.

The tester of the clients also showed that a "close" with the verdict `unknown` hid a valid one. It now counts like one that has expired.

Tests: `test_a_stale_open_does_not_supersede_a_close_that_was_given_after_it` and `test_a_close_that_cannot_be_judged_bars_an_open_but_no_close`.
