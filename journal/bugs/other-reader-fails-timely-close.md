# Another reader made the gate fail a "close" whose time could not be up

Found by the third tester of the clients. The other reader used up the 12 s for which a node without the time holds its readers. The node then said `expired` at once, and the gate took that for a verdict.

**Fix.** `expired` with no age is no verdict, so the gate asks its own clock, as it does when the node gives no answer.

**Test.** `test_a_timely_close_is_obeyed_though_its_node_has_given_up_judging_it`.
