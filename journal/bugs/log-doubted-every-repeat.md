# `log` showed a repeat as "cannot tell"

**Found by** the testers of the commands and of the operator's tools.

**Cause.** That was the wording for every verdict without one of its own.

**Fix.** Only `unknown` reads so, and other verdicts read as they are named.

**Test.** `test_of_two_tries_in_flight_every_node_calls_the_later_a_repeat`.
