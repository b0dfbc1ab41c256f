# `go-on` advised an order that could never end

**Found by** the tester of the core, at a voter that had started at the present. The advised order ended with code 4, and one that named that voter too was refused.

**Cause.** The node that is asked must vote for the order, and such a node keeps silent under one.

**Fix.** `go-on` refuses there, and says to ask a node with the whole log.

**Test.** `test_go_on_at_a_voter_that_started_at_the_present_says_to_ask_another`.
