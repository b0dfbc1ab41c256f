# The bridge loses a refusal

**Found by** the tester of the clients. With a broker 150 ms away and 60 commands just before, a signed-off console restarted a second after an urgent "close". That got no answer.

**Cause.** The command is acknowledged on one connection while its answer waits in the other's queue. Only answers with a ticket are saved.

**Fix.** The file of open commands also keeps each refusal until the broker has taken it, and a new session publishes those first.

**Cost.** A sync for each refusal.

**Test.** `test_a_refusal_outlasts_the_connection_that_was_to_carry_it`.

**What the tester of the fix found.** One that was too long for the broker ended every session. Those over 1 KiB are not kept.
